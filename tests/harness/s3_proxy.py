"""An HTTP proxy that injects faults between rwal and an S3 server."""

import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

STATUS_BY_ERROR_CODE = {"InternalError": 500, "SlowDown": 503, "RequestTimeout": 400, "ExpiredToken": 400,
                        "InvalidRequest": 400, "AccessDenied": 403, "ConditionalRequestConflict": 409}
# With "drop_response" and "truncate_response", the server has executed the request.
TRANSIENT_FAULTS = ("InternalError", "SlowDown", "disconnect", "truncate_response", "drop_request",
                    "drop_response")

# Returns an error code, another of TRANSIENT_FAULTS, "corrupt_request", or None.
FaultSelector = Callable[[BaseHTTPRequestHandler], str | None]


def create_random_selector(probability: float, faults: Sequence[str] = TRANSIENT_FAULTS) -> FaultSelector:
    generator = random.Random(1)
    return lambda _request: generator.choice(faults) if generator.random() < probability else None


class S3Proxy(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, upstream_endpoint: str, address: tuple[str, int] = ("127.0.0.1", 0)) -> None:
        super().__init__(address, RequestHandler)
        self.endpoint = f"http://{address[0]}:{self.server_port}"
        self.upstream_address = upstream_endpoint.removeprefix("http://")
        self.select_fault: FaultSelector = lambda _request: None
        self.requires_checksum = True  # As a bucket with Object Lock does.
        self.fault_counts: Counter[str | None] = Counter()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: S3Proxy

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def log_message(self, *arguments: object) -> None:
        pass

    def handle_request(self) -> None:
        body_size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(body_size)
        fault = self.server.select_fault(self)
        has_checksum = "Content-MD5" in self.headers or "x-amz-checksum-crc32c" in self.headers
        if self.server.requires_checksum and self.command == "PUT" and not has_checksum:
            fault = "InvalidRequest"
        self.server.fault_counts[fault] += 1
        if fault in STATUS_BY_ERROR_CODE:
            self._write_response(STATUS_BY_ERROR_CODE[fault], f"<Error><Code>{fault}</Code></Error>".encode())
            return
        if fault not in ("disconnect", "drop_request") and len(body) == body_size:
            if fault == "corrupt_request":
                body = bytes(body_size)
            with closing(HTTPConnection(self.server.upstream_address)) as upstream:
                with suppress(BrokenPipeError, ConnectionResetError):  # The server may answer early.
                    upstream.request(self.command, self.path, body or None, dict(self.headers))
                response = upstream.getresponse()
                response_body = response.read()
            if fault != "drop_response":
                self._write_response(response.status, response_body, int(fault == "truncate_response"))
        if fault in ("drop_request", "drop_response"):
            self.rfile.read()  # Returns when the client disconnects.
        if fault in TRANSIENT_FAULTS:
            self.close_connection = True

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

    def _write_response(self, status: int, body: bytes, missing_byte_count: int = 0) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body) + missing_byte_count))
        self.end_headers()
        self.wfile.write(body)


@contextmanager
def run_proxy(upstream_endpoint: str) -> Iterator[S3Proxy]:
    with S3Proxy(upstream_endpoint) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
