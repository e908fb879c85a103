"""Commits and follows the log with the Python client until standard input ends. Prints the commit count.

Usage: python_load.py CONFIG_PATH
"""

import select
import sys

import rwal

with rwal.Client.connect(rwal.ClientOptions(config_path=sys.argv[1]), timeout=60) as client:
    with client.open_writer("python-load", timeout=60) as writer, client.open_reader(1) as reader:
        commits = iter(reader)
        commit_count = 0
        while not select.select([sys.stdin], [], [], 0.01)[0]:
            commit_count += 1
            records = [b"python %d" % commit_count]
            [outcome] = writer.commit_all([records], timeout=60)
            assert isinstance(outcome, rwal.Confirmed), outcome
            assert next(commit for commit in commits if commit.lsn == outcome.lsn).records == records
print(commit_count)
