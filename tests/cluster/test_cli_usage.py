"""Help texts, usage errors, and the completeness of docs/reference.md."""

import re

import pytest

from deployment import BASE_PORT, SOURCE_DIRECTORY

SERVERS_OPTION = f"--servers=127.0.0.1:{BASE_PORT}"
DEV_COMMAND = f"dev --directory=cluster --base-port={BASE_PORT}"
REFERENCE = (SOURCE_DIRECTORY / "docs/reference.md").read_text()
ARGUMENTS_BY_ERROR_MESSAGE = {
    "Subcommands:": "",
    "unknown": "unknown",
    "--config or --servers is required": "status",
    "missing.toml": "status --config=missing.toml",
    "HOST:PORT": "status --servers=127.0.0.1",
    "not a duration": f"append {SERVERS_OPTION} --timeout=3",
    "require each other": f"append {SERVERS_OPTION} --tls-key=client.key",
    "--lsn": f"checkpoint {SERVERS_OPTION} --consumer=engine --lsn=-1",
    "--power-loss is required": f"inject {SERVERS_OPTION} --node=n1",
    "commit_id": f"resolve {SERVERS_OPTION} text",
    "2 to 64": f"{DEV_COMMAND} --nodes=1",
    "256MiB": f"{DEV_COMMAND} --set=log_budget=1MB",
    "failure_timeout": f"{DEV_COMMAND} --set=failure_timeout=text",
    "KEY=VALUE": f"{DEV_COMMAND} --set=log_budget",
}


def list_help_texts(deployment, *command):
    """Yields the name and the help text of each command that has no subcommands."""
    text = deployment.run_executable(*command, "--help").stdout
    subcommands = re.findall(r"^  (?!rwal )([\w-]+)", text.partition("Subcommands:")[2], re.M)
    if not subcommands:
        yield " ".join(command), text
    for subcommand in subcommands:
        yield from list_help_texts(deployment, *command, subcommand)


def test_each_command_and_option_is_documented(deployment):
    help_texts = dict(list_help_texts(deployment))
    assert {"append", "certs issue"} <= help_texts.keys()
    documentation = REFERENCE + (SOURCE_DIRECTORY / "docs/benchmark.md").read_text()
    terms = [term for name, text in help_texts.items()
             for term in (f"`rwal {name}", *re.findall(r"--[\w-]+", text))]
    assert [term for term in terms if term not in documentation] == []


def test_each_help_has_an_example_with_valid_options(deployment):
    for name, text in list_help_texts(deployment):
        option_text, _, example_text = text.partition("Examples:")
        examples = re.findall(f"^  rwal {name} (.*)", example_text, re.M)
        assert examples, f"declare_options of command={name!r} does not call add_example"
        declared_options = set(re.findall(r"^  (--[\w-]+)", option_text, re.M))
        required_options = set(re.findall(r"^  (--[\w-]+) .*REQUIRED", option_text, re.M))
        for example in examples:
            assert required_options <= set(re.findall(r"--[\w-]+", example)) <= declared_options, name
        assert "Examples:" in deployment.run_executable(*name.split()[:-1], "--help").stdout


@pytest.mark.parametrize("command", ["status", "init"])
def test_config_option_defaults_to_environment_variable(deployment, monkeypatch, command):
    monkeypatch.setenv("RWAL_CONFIG", "variable.toml")
    assert "file variable.toml" in deployment.run_executable(command, expected_status=2).stderr
    result = deployment.run_executable(command, "--config=option.toml", expected_status=2)
    assert "file option.toml" in result.stderr
    monkeypatch.setenv("RWAL_CONFIG", "")
    assert "unless RWAL_CONFIG is set" in deployment.run_executable(command, expected_status=2).stderr


def test_each_setting_is_documented(deployment):
    for unknown_key in "unknown", "nodes.n1.unknown":
        result = deployment.run_executable(*DEV_COMMAND.split(), f"--set={unknown_key}=1", expected_status=2)
        names = re.findall(r"\w+", result.stderr.partition("the keys are")[2])
        assert names and [name for name in names if name not in REFERENCE] == []


@pytest.mark.parametrize("expected_message", ARGUMENTS_BY_ERROR_MESSAGE)
def test_usage_error_names_its_cause_and_creates_nothing(deployment, expected_message):
    arguments = ARGUMENTS_BY_ERROR_MESSAGE[expected_message]
    result = deployment.run_executable(*arguments.split(), expected_status=2)
    assert expected_message in result.stderr and result.stdout == ""
    assert list(deployment.directory.iterdir()) == []
