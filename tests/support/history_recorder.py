"""Runs clients until the end of standard input, then writes their pickled events to standard output.

Usage: history_recorder.py CONFIG_PATH {writers|consumer|NODE} RATE
A reader first prints the line "ready", once it has read lsn 1.
"""

import asyncio
import gc
import pickle
import sys
import threading

from client_history import Event
from read_recorder import ReadRecorder
from rwal import ClientOptions
from write_recorder import WriteRecorder


def record_events(config_path: str, role: str, rate: int) -> list[Event]:
    def wait_for_end_of_input() -> None:
        sys.stdin.read()
        stop_request.set()

    options = ClientOptions(config_path=config_path)
    stop_request = threading.Event()
    threading.Thread(target=wait_for_end_of_input).start()
    if role == "writers":
        return asyncio.run(WriteRecorder(options, stop_request, rate).record_events())
    recorder = ReadRecorder(options, stop_request)
    return recorder.record_consumer() if role == "consumer" else recorder.record_node_reader(role)


if __name__ == "__main__":
    gc.disable()  # Each collection would traverse the growing history.
    pickle.dump(record_events(sys.argv[1], sys.argv[2], int(sys.argv[3])), sys.stdout.buffer)
