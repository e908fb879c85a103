"""A restore with --digest creates the original log or fails, also in a store with several branches."""

import random
import re
import shutil
from types import SimpleNamespace

import pytest
import zstandard

import archive_forgery as forgery
from test_proofs import copy_archive, create_token, run_auditor_script, run_with_tokens
from test_restore_point import delete_record, replace_log

ALTERATION_COUNT = 40
# The numbers of the fields of `LogState`, except the lineage, which also describes other branches.
PROVED_STATE_FIELDS = [number for number in (*range(1, 15), 40) if number != 9]


def delete_uncovered_objects(directory, token):
    """Nodes that are killed one at a time can still archive an epoch start, which `token` does not prove."""
    log_id, _, batch_index, *_ = token.split("-")
    for path in list(directory.glob(f"{log_id}/*/**/*.batch-*")):
        if int(re.search(r"\.batch-(\d+)", path.name)[1]) > int(batch_index):
            path.unlink()


@pytest.fixture
def branches(deployment, file_url):
    """Archives two logs with different payouts at lsn 2, and keeps a copy before and after the fork."""
    directory = deployment.directory
    deployment.start_cluster(f"--set=archive_url={file_url}")
    deployment.run_command("checkpoint", "--consumer=wallet", "--lsn=0", "--timeout=60s")
    deployment.append_and_archive("bet")
    deployment.append_and_archive("payout 4420")
    old_token = create_token(deployment)
    shutil.copytree(directory / "archive", directory / "single")
    replace_log(deployment, "--to-lsn=1")
    deployment.append_and_archive("payout 1")
    new_token = create_token(deployment)
    deployment.kill_nodes()
    for token in old_token, new_token:
        delete_uncovered_objects(directory / "archive", token)
    shutil.copytree(directory / "archive", directory / "forked")
    return SimpleNamespace(old_token=old_token, new_token=new_token)


def read_snapshot_file(path):
    """Returns the message after the checksum, the size and the version."""
    content = path.read_bytes()
    return content[12:8 + int.from_bytes(content[4:8], "little")]


def restore_copy(deployment, file_url, token, *options):
    """Returns the output and the fields of the new log's state, or None if the restore fails."""
    data_directory, copy_directory = deployment.get_data_directory("n1"), deployment.directory / "copy"
    for directory in (data_directory, copy_directory):
        shutil.rmtree(directory, ignore_errors=True)
    copy_directory.mkdir()
    delete_record(deployment)
    result = run_with_tokens(
        deployment, [token], "restore", f"--config={deployment.config_path}", "--node=n1",
        f"--source={file_url}", f"--set=archive_url=file://{copy_directory}", *options)
    assert result.returncode in (0, 1, 2), result
    if result.returncode != 0:
        return None
    snapshot = max(map(read_snapshot_file, data_directory.glob("snapshot-*")), key=len)
    state = forgery.parse_message(forgery.get_field(snapshot, 2, 3))
    output = re.sub("created log .* which", "", result.stdout)
    return output, {number: state[number] for number in PROVED_STATE_FIELDS}


def edit_snapshots(directory, edit_state):
    def edit_snapshot(value):
        fields = forgery.parse_message(value)
        state = edit_state(zstandard.decompress(fields[4][0], fields[3][0]))
        return forgery.encode_message(fields | {3: [len(state)], 4: [zstandard.compress(state)]})

    for path in sorted(directory.glob("*/snapshots/*/*")):
        forgery.edit_envelope(path, edit_snapshot)


def test_restore_inherits_no_forged_snapshot_or_expiry(deployment, file_url, branches):
    directory, token = deployment.directory / "archive", branches.old_token
    copy_archive(deployment.directory / "single", directory)
    expected = restore_copy(deployment, file_url, token)
    assert "not covered" not in expected[0] and "wallet" in str(expected[1])
    # Only the replay of all batches counts the writers after the snapshot, in field 8.
    _, state = restore_copy(deployment, file_url, token, "--verify-from=2")
    assert state | {8: []} == expected[1] | {8: []}

    edit_snapshots(directory, lambda state: state + forgery.encode_message(
        {6: [forgery.encode_message({1: [b"forged"], 2: [1]})],
         40: [forgery.encode_message({2: [forgery.encode_message({1: [b"wallet"], 2: [b"forged"]})]})]}))
    assert restore_copy(deployment, file_url, token) == expected
    output, state = restore_copy(deployment, file_url, token, "--verify-from=2")
    assert "forged" in str(state) and "not covered by the token: consumers" in output

    first_path, *_, last_path = forgery.list_data_objects(directory)
    extent = forgery.encode_message({1: [forgery.get_field(forgery.read_envelope(first_path)[1], 3, 1)]})
    forgery.edit_envelope(
        last_path, lambda header: forgery.encode_message(forgery.parse_message(header) | {5: [extent]}))
    assert restore_copy(deployment, file_url, token) == expected
    forgery.delete_object(directory, first_path)
    assert restore_copy(deployment, file_url, token) is None


def alter_archive(directory, generator):
    paths = sorted(path for path in directory.rglob("[!.]*") if path.is_file())
    match generator.randrange(6):
        case 0:
            generator.choice(paths).unlink()
        case 1:
            shutil.copyfile(*generator.sample(paths, 2))
        case 2:
            edit_snapshots(directory, lambda state: generator.choice(
                list(forgery.list_altered_messages(state, {1: {}, 5: {}, 6: {}, 10: {1: {}}}, generator))))
        case 3:
            markers = [path for path in paths if path.read_bytes().startswith(b"RWALMARK")]
            forgery.alter_field(generator.choice(markers), generator)
        case _:
            forgery.alter_field(generator.choice(forgery.list_data_objects(directory)), generator)


def test_each_alteration_of_two_branches_gives_the_original_answer_or_fails(deployment, file_url, branches):
    def get_answers(token):
        results = [run_auditor_script(deployment, [token]),
                   run_with_tokens(deployment, [token], "read", f"--archive={file_url}", "--show-time"),
                   run_with_tokens(deployment, [token], "verify", file_url)]
        assert all(result.returncode in (0, 1, 2) for result in results), results
        # No token covers the number of other logs in the store.
        return [re.sub("branch: .*\n", "", result.stdout) if result.returncode == 0 else None
                for result in results] + [restore_copy(deployment, file_url, token, "--to-lsn=2")]

    tokens = [branches.old_token, branches.new_token]
    expected = {token: get_answers(token) for token in tokens}
    for token, payout in zip(tokens, ('"payout 4420"', '"payout 1"')):
        assert all(expected[token]) and payout in expected[token][1]
    for seed in range(ALTERATION_COUNT):
        copy_archive(deployment.directory / "forked", deployment.directory / "archive")
        alter_archive(deployment.directory / "archive", random.Random(seed))
        for token in tokens:
            for actual, original in zip(get_answers(token), expected[token]):
                assert actual is None or actual == original, f"seed={seed}"
