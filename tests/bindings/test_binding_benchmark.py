import json
import subprocess

from deployment import SOURCE_DIRECTORY


def test_each_generator_commits_and_verifies_its_load(tmp_path):
    output_path = tmp_path / "results.json"
    subprocess.check_call([SOURCE_DIRECTORY / "benchmarks/run", "binding-java", "binding-go",
                           "binding-python", "--scale=0.015", "--rate=200",
                           f"--json-output={output_path}"])
    results = json.loads(output_path.read_text())
    for language in "java", "go":
        assert list(results[f"binding-{language}"]) == ["one-log", "100-logs"]
        for metrics in results[f"binding-{language}"].values():
            assert len(metrics["cpp_p99"]) == len(metrics[f"{language}_read_k/s"]) == 1
