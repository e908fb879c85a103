"""A ledger of ten accounts. Usage: ledger.py CONFIG LOG INSTANCE.

It serves lines on a loopback port, which discovery returns: "balances", and
"transfer CLIENT SEQUENCE FROM TO AMOUNT". A client repeats a transfer, with the same sequence number, until
the answer is "ok" or "rejected".
"""

import json
import os
import re
import socketserver
import sys
import threading
from pathlib import Path

import rwal

TIMEOUT = 30
TRANSFER = re.compile(rb"transfer (\w+) (\d{1,18}) (\d) (\d) (\d{1,9})")


def parse_transfer(line):
    if not (match := TRANSFER.fullmatch(line)):
        raise rwal.Error("invalid_argument", f"{line=} is not 'transfer CLIENT SEQUENCE FROM TO AMOUNT'")
    return match[1].decode(), *map(int, match.groups()[1:])


class Ledger:
    def __init__(self, checkpoint_path):
        self.checkpoint_path = checkpoint_path
        self.lock = threading.Lock()
        self.position, self.balances, self.receipts = rwal.Position(), [1000] * 10, {}

    def load_checkpoint(self):
        if self.checkpoint_path.exists():
            log_id, lsn, self.balances, self.receipts = json.loads(self.checkpoint_path.read_text())
            self.position = rwal.Position(log_id, lsn)
        return self.position

    def apply_commit(self, position, records):
        """Every instance makes the same decision, because it depends only on the log."""
        client, sequence, source, target, amount = parse_transfer(records[0])
        with self.lock:
            if client not in self.receipts or sequence > self.receipts[client][0]:
                if is_covered := self.balances[source] >= amount:
                    self.balances[source] -= amount
                    self.balances[target] += amount
                self.receipts[client] = sequence, "ok" if is_covered else "rejected"
            self.position = position

    def save_checkpoint(self, min_position):
        with self.lock:
            text = json.dumps([self.position.log_id, self.position.lsn, self.balances, self.receipts])
        with open(f"{self.checkpoint_path}.new", "w") as file:
            print(text, file=file, flush=True)
            os.fsync(file.fileno())
        os.replace(file.name, self.checkpoint_path)
        directory = os.open(self.checkpoint_path.parent, os.O_RDONLY)
        os.fsync(directory)
        os.close(directory)

    def handle_request(self, host, line):
        host.check_active()
        if line == b"balances":
            host.confirm_read()
            with self.lock:
                return " ".join(map(str, self.balances))
        client, sequence, *_ = parse_transfer(line)
        host.commit_records([line])
        last_sequence, result = self.receipts[client]
        return result if last_sequence == sequence else "error the client has sent a later transfer"


class RequestHandler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            try:
                answer = ledger.handle_request(host, line.rstrip())
            except rwal.Error as error:
                answer = f"error {error!r}"
            self.wfile.write(f"{answer}\n".encode())


config_path, log_name, instance = sys.argv[1:]
ledger = Ledger(Path(f"{instance}.checkpoint"))
server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), RequestHandler)
server.daemon_threads = True
options = rwal.EngineOptions(name="ledger", instance=instance, timeout=TIMEOUT,
                             address=f"127.0.0.1:{server.server_address[1]}")
with (rwal.Client.connect(rwal.ClientOptions(config_path=config_path, log_name=log_name), TIMEOUT) as client,
      client.start_engine_host(ledger, options) as host):
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print("following", flush=True)
    host.follow_log()
    print("active", flush=True)
    host.keep_active()
