"""Clients that stop reading or send incomplete or invalid frames. See docs/wire-format.md."""

import socket
import struct
from contextlib import ExitStack

import pytest

from deployment import NODES, TIMEOUT_SECONDS

PREAMBLE = b"RWAL" + struct.pack("<I", 1)
SUBSCRIBE_INDEX = 10
REQUEST_INDEX = 14


def encode_frame(body):
    return struct.pack("<I", len(body)) + body


@pytest.fixture
def connect_to_nodes(deployment):
    """Returns a function that opens one connection to each node and sends the preamble and `data`."""
    def open_connections(data):
        connections = []
        for index, _node in enumerate(NODES):
            address = "127.0.0.1", deployment.base_port + 2 * index
            connections.append(exit_stack.enter_context(socket.create_connection(address, TIMEOUT_SECONDS)))
            connections[-1].sendall(PREAMBLE + data)
        return connections

    with ExitStack() as exit_stack:
        yield open_connections


def test_incomplete_frames_block_no_commit(deployment, connect_to_nodes):
    deployment.start_cluster()
    # The announced sizes total more than any buffer limit of a node.
    for _ in range(200):
        connect_to_nodes(encode_frame(bytes(4 << 20))[:1000])
    records = ["small", "x" * 1_000_000]
    deployment.append_records(records)
    assert deployment.read_records() == records


def test_invalid_frames_close_only_their_connections_under_load(run_checked_load, connect_to_nodes):
    with run_checked_load():
        for data in encode_frame(b"\xff" * 100), encode_frame(bytes([REQUEST_INDEX])), b"\xff" * 4:
            for connection in connect_to_nodes(data):
                with connection.makefile("rb") as stream:
                    # The only frame before the end of the stream is ConnectionRejected, with index 0.
                    assert stream.read()[len(PREAMBLE) + 4] == 0


def test_reader_that_never_reads_does_not_hold_the_log(deployment, run_checked_load, connect_to_nodes):
    with run_checked_load(rate=40_000):
        log_id = int(deployment.get_status()["log_id"], 16)
        from_lsn, credit_bytes = 1, 1 << 40
        frame = encode_frame(struct.pack("<BQQQ", SUBSCRIBE_INDEX, log_id, from_lsn, credit_bytes))
        for connection in connect_to_nodes(frame):
            with connection.makefile("rb") as stream:
                assert len(stream.read(10_000)) == 10_000
        deployment.wait_for_status(lambda status: status["first_lsn"] > 100_000)


def test_client_that_never_reads_responses_is_disconnected(run_checked_load, connect_to_nodes):
    request_id, log_id, get_status_index = 1, 0, 0
    requests = encode_frame(struct.pack("<BQQB", REQUEST_INDEX, request_id, log_id, get_status_index)) * 1000
    with run_checked_load():
        for connection in connect_to_nodes(b""):
            with pytest.raises(ConnectionError):
                for _ in range(5000):
                    connection.sendall(requests)
