"""A command with --digest gives the original answer or fails, whatever the store holds."""

import random
import shutil
import subprocess
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

import archive_forgery as forgery
from deployment import NODES, parse_json_lines
from test_disputes import archive_and_get_time
from test_restore_point import replace_log

ALTERATION_COUNT = 100


def create_token(deployment):
    return deployment.run_command("archive", "digest").strip()


def run_with_tokens(deployment, tokens, *arguments):
    return subprocess.run([deployment.executable, *arguments, *(f"--digest={token}" for token in tokens)],
                          capture_output=True, text=True, timeout=60)


def run_auditor_script(deployment, tokens):
    return subprocess.run([forgery.AUDITOR_SCRIPT, deployment.directory / "archive", *tokens],
                          capture_output=True, text=True, timeout=60)


def copy_archive(source, destination):
    shutil.rmtree(destination)
    shutil.copytree(source, destination)


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    return SimpleNamespace(directory=tmp_path_factory.mktemp("history"), tokens=[])


@pytest.fixture
def payout(deployment, file_url, history):
    """Archives a payout once for the module, and keeps a copy and a token before and after an expiry."""
    directory = deployment.directory / "archive"
    if not history.tokens:
        deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
        times = [archive_and_get_time(deployment, record) for record in ("bet", "payout 4420", "deposit")]
        token = create_token(deployment)
        deployment.kill_nodes()
        shutil.copytree(directory, history.directory / "complete")
        for node in NODES:
            deployment.start_node(node)
        deployment.wait_until_synchronized()
        deployment.run_command("archive", "expire", f"--before-time={times[0]}")
        history.tokens = [token, create_token(deployment)]
        history.period = (f"--from-time={times[0]}", f"--to-time={times[1]}")
        deployment.kill_nodes()
        shutil.copytree(directory, history.directory / "expired")
    copy_archive(history.directory / "complete", directory)
    return history


@pytest.mark.parametrize("field_index", [1, 2])
def test_token_with_a_raised_position_is_refused(deployment, file_url, payout, field_index):
    fields = payout.tokens[0].split("-")
    fields[field_index] = str(int(fields[field_index]) + 1000)
    tokens = ["-".join(fields)]
    assert run_with_tokens(deployment, tokens, "verify", file_url).returncode == 1
    assert run_auditor_script(deployment, tokens).returncode == 1


def test_expiry_record_after_the_token_is_a_loss(deployment, file_url, payout):
    token = payout.tokens[0]
    directory = deployment.directory / "archive"
    forgery.forge_expiry(directory, 2)
    assert "expired" in deployment.run_executable("verify", file_url).stdout
    store_token = deployment.run_executable("archive", "digest", f"--archive={file_url}").stdout
    for tokens in ([token], [token, store_token]):
        assert run_auditor_script(deployment, tokens).returncode == 1
        for arguments in (("verify", file_url), ("read", f"--archive={file_url}")):
            result = run_with_tokens(deployment, tokens, *arguments)
            assert (result.returncode, result.stdout) == (1, "") and "loss" in result.stderr


def test_store_token_is_no_evidence_of_an_expiry_that_the_header_omitted(deployment, file_url, payout):
    directory = deployment.directory / "archive"
    forgery.forge_expiry(directory, 2)
    path = forgery.list_data_objects(directory)[-1]
    content = path.read_bytes()
    original_header = forgery.read_envelope(forgery.list_data_objects(directory)[-2])[1]
    forgery.edit_envelope(path, lambda header: forgery.encode_message(
        forgery.parse_message(header) | {5: forgery.parse_message(original_header)[5]}))
    store_token = deployment.run_executable("archive", "digest", f"--archive={file_url}").stdout
    path.write_bytes(content)
    tokens = [payout.tokens[0], store_token]
    result = run_with_tokens(deployment, tokens, "verify", file_url)
    assert result.returncode == 1 and "loss" in result.stderr
    assert run_auditor_script(deployment, tokens).returncode == 1


def test_time_run_that_only_a_header_states_is_detected(deployment, file_url, payout):
    token, read = payout.tokens[0], ("read", f"--archive={file_url}", *payout.period)
    assert "payout 4420" in deployment.run_executable(*read, f"--digest={token}").stdout
    forgery.add_time_run(forgery.list_data_objects(deployment.directory / "archive")[-1])
    for result in (run_with_tokens(deployment, [token], "verify", file_url),
                   run_with_tokens(deployment, [], "verify", file_url),
                   run_with_tokens(deployment, [], *read),
                   run_with_tokens(deployment, [token], *read), run_auditor_script(deployment, [token])):
        assert result.returncode == 1 and "run" in result.stderr


def test_files_of_other_programs_are_ignored(deployment, file_url, payout):
    def get_answers():
        results = [run_auditor_script(deployment, payout.tokens)] + [
            run_with_tokens(deployment, tokens, *arguments) for tokens in ([], payout.tokens)
            for arguments in (("verify", file_url), ("read", f"--archive={file_url}"))]
        assert all(result.returncode == 0 for result in results), results
        return [result.stdout for result in results]

    directory = deployment.directory / "archive"
    copy_archive(payout.directory / "expired", directory)
    expected = get_answers()
    (directory / payout.tokens[0][:16] / "forks").mkdir()
    for path in list(directory.rglob("*")):
        (path / "Thumbs.db" if path.is_dir() else path.with_name(f"{path.name}.bak")).write_text("other")
    assert get_answers() == expected


def test_read_by_time_needs_no_earlier_history(deployment, file_url, payout):
    directory = deployment.directory / "archive"
    read = ("read", f"--archive={file_url}", f"--digest={payout.tokens[0]}", "--show-time")
    *_, deposit = parse_json_lines(deployment.run_executable(*read).stdout)
    forgery.delete_object(directory, forgery.list_data_objects(directory)[0])
    result = deployment.run_executable(*read, f"--from-time={deposit['time']}")
    assert parse_json_lines(result.stdout) == [deposit]
    assert "loss" in deployment.run_executable(*read, expected_status=1).stderr


def test_read_uses_the_branch_of_the_token(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.append_records(["bet"])
    start_time = datetime.now(UTC).isoformat()
    deployment.append_and_archive("payout 4420")
    token, read = create_token(deployment), ("read", f"--archive={file_url}")
    replace_log(deployment, "--to-lsn=1", f"--digest={token}")
    deployment.append_and_archive("payout 1")
    for arguments in ((*read, f"--from-time={start_time}"), (*read, "--from=2", "--to=2")):
        result = deployment.run_executable(*arguments, f"--digest={token}")
        assert parse_json_lines(result.stdout) == [{"lsn": 2, "records": ["payout 4420"]}]
        assert f"branch: log_id={token[:16]}" in result.stderr
    assert f"branch: log_id={token[:16]}" in run_with_tokens(deployment, [token], "verify", file_url).stdout
    result = run_with_tokens(deployment, [token, create_token(deployment)], *read)
    assert (result.returncode, result.stdout) == (1, "")


def alter_archive(directory, generator):
    """Returns true if the alteration changes the history that the tokens cover."""
    objects = forgery.list_data_objects(directory)
    paths = sorted(path for path in directory.rglob("[!.]*") if path.is_file())
    match generator.randrange(10):
        case 0:
            old = generator.choice((b"payout 4420", b"deposit"))
            forgery.rewrite_batches(directory, lambda batch: batch.replace(old, old.upper()))
            return True
        case 1:
            forgery.forge_expiry(directory, generator.randint(1, len(objects)))
            return True
        case 2:
            generator.choice(paths).unlink()
        case 3:
            shutil.copyfile(*generator.sample(paths, 2))
        case 4:
            envelopes = [path for path in paths if path.read_bytes()[:8] in forgery.SCHEMAS]
            forgery.alter_field(generator.choice(sorted(set(envelopes) - set(objects))), generator)
        case _:
            forgery.alter_field(generator.choice(objects + objects[-1:]), generator)
    return False


def test_each_alteration_gives_the_original_answer_or_a_failure(deployment, file_url, payout):
    directory, tokens = deployment.directory / "archive", payout.tokens
    copy_archive(payout.directory / "expired", directory)

    def get_answers():
        read = ("read", f"--archive={file_url}", "--show-time")
        results = [run_auditor_script(deployment, tokens)] + [
            run_with_tokens(deployment, tokens, *arguments) for arguments in (
                ("verify", file_url), read, (*read, "--from=2", "--to=2"), (*read, *payout.period))]
        assert all(result.returncode in (0, 1, 2) for result in results), results
        return [result.stdout if result.returncode == 0 else None for result in results]

    expected = get_answers()
    assert all(expected) and all("payout 4420" in answer for answer in expected[2:])
    forgery.rewrite_batches(directory, bytes)
    assert get_answers() == expected
    for seed in range(ALTERATION_COUNT):
        copy_archive(payout.directory / "expired", directory)
        changes_history = alter_archive(directory, random.Random(seed))
        answers = get_answers()
        assert all(actual in (None, original) for actual, original in zip(answers, expected)), f"seed={seed}"
        # The script ignores what only rwal needs, such as the index keys.
        assert answers[0] or not answers[1], f"seed={seed}"
        if changes_history:
            assert not any(answers[:3]), f"seed={seed}"
            deployment.run_executable("verify", file_url)


def test_expiry_does_not_trust_the_time_in_a_link(deployment, file_url):
    deployment.start_cluster(f"--set=archive_url={file_url}", "--set=min_archive_retention=0s")
    for record in ("payout 4420", "deposit"):
        deployment.append_and_archive(record)
    paths = forgery.list_data_objects(deployment.directory / "archive")

    def backdate_point(point):
        return forgery.encode_message(forgery.parse_message(point) | {3: [1]})

    def backdate_links(value):
        header = forgery.parse_message(value)
        links = [forgery.encode_message(link | {2: [backdate_point(link[2][0])]})
                 for link in map(forgery.parse_message, header[4])]
        return forgery.encode_message(header | {2: [backdate_point(header[2][0])], 4: links})

    forgery.edit_envelope(paths[-1], backdate_links)
    assert "corruption" in deployment.run_command("archive", "expire", "--before-time=2001-01-01T00:00:00Z",
                                                  expected_status=1)
    assert all(path.exists() for path in paths)
