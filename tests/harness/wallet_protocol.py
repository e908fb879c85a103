"""The protocol of examples/wallet/protocol.h, and a game server that ignores which instance is active.

Usage: wallet_protocol.py HOST PORT PLAYER_COUNT [CERTIFICATE_DIRECTORY]
Reads balances from one instance until it is killed, and prints a history line for each one that it receives.
"""

import asyncio
import contextlib
import itertools
import random
import ssl
import struct
import sys
import time
from pathlib import Path

REQUEST_HEADER = struct.Struct("<QQIIqI6H")
RESPONSE_HEADER = struct.Struct("<QQqII")
TRANSACTION, READ_BALANCE = 1, 2
DEPOSIT, BET, PAYOUT = range(3)
READ_INTERVAL_SECONDS = 0.02


def encode_request(request_id: int, operation: int, player: int, transaction_id: int = 0, kind: int = DEPOSIT,
                   amount: int = 0, documents: tuple[bytes, ...] = ()) -> bytes:
    sizes = [*map(len, documents), *[0] * (6 - len(documents))]
    header = REQUEST_HEADER.pack(request_id, transaction_id, player, kind, amount, operation, *sizes)
    return header + b"".join(documents)


def create_tls_context(directory: Path, name: str = "admin") -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
    return context


async def read_balances(host: str, port: int, player_count: int, context: ssl.SSLContext | None) -> None:
    """Does not wait for responses, so a paused instance finds reads that began after the takeover."""
    async def send_requests() -> None:
        for request_id in itertools.count():
            # Low indexes are the busiest players.
            player = min(random.randrange(player_count), random.randrange(10))
            requests[request_id] = time.monotonic_ns(), player
            writer.write(encode_request(request_id, READ_BALANCE, player))
            await asyncio.sleep(READ_INTERVAL_SECONDS)

    requests: dict[int, tuple[int, int]] = {}
    reader, writer = await asyncio.open_connection(host, port, ssl=context)
    sender = asyncio.create_task(send_requests())
    try:
        while True:
            header = await reader.readexactly(RESPONSE_HEADER.size)
            request_id, _, balance, error_code, message_bytes = RESPONSE_HEADER.unpack(header)
            await reader.readexactly(message_bytes)
            call_time, player = requests.pop(request_id)
            if error_code == 0:
                print(f"{call_time} {time.monotonic_ns()} {player} read 0 {balance}\n", end="", flush=True)
    finally:
        sender.cancel()
        writer.transport.abort()


def main(host: str, port: str, player_count: str, certificate_directory: str = "") -> None:
    context = create_tls_context(Path(certificate_directory)) if certificate_directory else None
    while True:
        with contextlib.suppress(OSError, EOFError):
            asyncio.run(read_balances(host, int(port), int(player_count), context))
        time.sleep(READ_INTERVAL_SECONDS)


if __name__ == "__main__":
    main(*sys.argv[1:])
