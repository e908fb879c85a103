"""The Python driver of the conformance scenario. The drivers of the other bindings have the same commands.

Each input line is COMMAND, TIMEOUT_MS and the arguments, separated by tabs. Each has one line of output.
A position is LOG_ID:LSN.
"""

import sys

import rwal


def parse_position(text):
    log_id, lsn = text.split(":")
    return log_id, int(lsn)


class Driver:
    def __init__(self):
        self.writers = {}

    def format_position(self, lsn):
        return f"{self.log_id}:{lsn}"

    def format_outcome(self, outcome):
        if isinstance(outcome, rwal.Confirmed):
            return f"confirmed {self.format_position(outcome.lsn)}"
        if isinstance(outcome, rwal.Refused):
            return f"refused {outcome.reason}"
        return f"unknown {outcome.commit_id}"

    def select_client(self, client, timeout):
        self.client, self.log_id = client, client.get_log_id(timeout)

    def read_commits(self, after, to_lsn):
        log_id, lsn = parse_position(after)
        with self.client.open_reader(lsn + 1, int(to_lsn), log_id=log_id if lsn else None) as reader:
            return ",".join(f"{self.format_position(commit.lsn)}={b'+'.join(commit.records).decode()}"
                            for commit in reader)

    def execute_command(self, timeout, words):
        match words:
            case "connect", config_path, *tls_paths:
                tls = rwal.TlsOptions(*tls_paths) if tls_paths else None
                options = rwal.ClientOptions(config_path=config_path, tls=tls)
                self.cluster = rwal.Cluster.connect(options, timeout)
            case "create", name, budget:
                self.select_client(self.cluster.create_log(name, timeout, log_budget=int(budget)), timeout)
            case "open", name:
                self.select_client(self.cluster.open_log(name, timeout), timeout)
            case ["logs"]:
                return ",".join(f"{log.log_name}={log.log_id}/{len(log.replicas)}"
                                for log in self.cluster.list_logs(timeout))
            case "writer", writer, name:
                self.writers[writer] = self.client.open_writer(name, timeout=timeout)
            case "close", writer:
                self.writers[writer].close()
            case "commit", writer, *records:
                outcome = self.writers[writer].commit_records(list(map(str.encode, records)), timeout)
                return self.format_outcome(outcome)
            case "pipeline", writer, *records:
                outcomes = self.writers[writer].commit_all([[record.encode()] for record in records], timeout)
                return ",".join(map(self.format_outcome, outcomes))
            case "reset", writer:
                return self.format_position(self.writers[writer].reset(timeout))
            case "resolve", commit_id, position:
                log_id, _ = parse_position(position)
                return self.format_outcome(self.client.resolve_commit(commit_id, timeout, log_id=log_id))
            case ["end"]:
                return self.format_position(self.client.get_commit_lsn(timeout))
            case "check", position:
                log_id, lsn = parse_position(position)
                self.client.check_position(lsn, log_id, timeout)
            case "read", after, to_lsn:
                return self.read_commits(after, to_lsn)
            case "checkpoint", consumer, position:
                log_id, lsn = parse_position(position)
                self.client.advance_checkpoint(consumer, lsn, timeout, log_id=log_id)
            case "writer-checkpoint", writer, consumer, position:
                log_id, lsn = parse_position(position)
                self.writers[writer].advance_checkpoint(consumer, lsn, timeout, log_id=log_id)
            case "remove", consumer:
                self.client.remove_consumer(consumer, timeout)
            case ["consumers"]:
                return ",".join(f"{name}={self.format_position(lsn)}"
                                for name, lsn in sorted(self.client.list_consumers(timeout).items()))
            case "active", engine:
                active = self.client.get_active_instance(engine, timeout)
                return f"{active.instance}@{active.address}" if active else "none"
            case _:
                raise NotImplementedError(words)
        return "ok"


if __name__ == "__main__":
    driver = Driver()
    for line in sys.stdin:
        command, timeout_ms, *arguments = line.rstrip("\n").split("\t")
        try:
            print(driver.execute_command(int(timeout_ms) / 1000, [command, *arguments]), flush=True)
        except rwal.Error as error:
            print("error", error.code, flush=True)
        except ValueError:
            print("error invalid_argument", flush=True)
