"""A SOCKS5 proxy (RFC 1928 and 1929) that adds a round trip and limits the bit rate."""

import contextlib
import queue
import socket
import socketserver
import threading
import time

from .record import ProxyConnection, RecordWriter

# The clients' network address, which no file of a server or relay may hold.
SOURCE_HOST = "127.0.0.77"
CHUNK_SIZE = 1400
NO_AUTHENTICATION, PASSWORD_AUTHENTICATION = 0, 2
IPV4_ADDRESS, HOST_NAME = 1, 3
SUCCEEDED, NOT_ALLOWED, CONNECTION_REFUSED = 0, 2, 5


class SocksProxy(socketserver.ThreadingTCPServer):
    """Listens on loopback, and connects to `allowed_destinations` only."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(
        self,
        record: RecordWriter,
        allowed_destinations: set[str],
        round_trip_s: float,
        bits_per_s: float,
    ) -> None:
        super().__init__(("127.0.0.1", 0), SocksHandler)
        self.record = record
        self.allowed_destinations = allowed_destinations
        self.round_trip_s = round_trip_s
        self.bits_per_s = bits_per_s
        # For each connection so far, the bytes that its client has sent.
        self.uploaded_bytes: list[int] = []
        self._lock = threading.Lock()
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def add_connection(self) -> int:
        """Returns the index of a new counter in `uploaded_bytes`."""
        with self._lock:
            self.uploaded_bytes.append(0)
            return len(self.uploaded_bytes) - 1


class SocksHandler(socketserver.BaseRequestHandler):
    server: SocksProxy

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            self._index = self.server.add_connection()
            host, port = self._read_destination()
            destination = f"{host}:{port}"
            self.server.record.append(ProxyConnection(time.time(), destination))
            time.sleep(self.server.round_trip_s)
            if destination not in self.server.allowed_destinations:
                return self._send_status(NOT_ALLOWED)
            try:
                remote = socket.create_connection((host, port), None, (SOURCE_HOST, 0))
            except OSError:
                return self._send_status(CONNECTION_REFUSED)
            with remote:
                self._send_status(SUCCEEDED)
                upload = threading.Thread(
                    target=self._forward, args=(self.request, remote), daemon=True
                )
                upload.start()
                self._forward(remote, self.request)
                upload.join()

    def _read_destination(self) -> tuple[str, int]:
        methods = self._read(self._read(2)[1])
        has_password = PASSWORD_AUTHENTICATION in methods
        method = PASSWORD_AUTHENTICATION if has_password else NO_AUTHENTICATION
        self.request.sendall(bytes([5, method]))
        if has_password:
            self._read(self._read(2)[1])
            self._read(self._read(1)[0])
            self.request.sendall(b"\1\0")
        address_type = self._read(4)[3]
        if address_type == HOST_NAME:
            host = self._read(self._read(1)[0]).decode()
        elif address_type == IPV4_ADDRESS:
            host = socket.inet_ntoa(self._read(4))
        else:
            host = socket.inet_ntop(socket.AF_INET6, self._read(16))
        return host, int.from_bytes(self._read(2), "big")

    def _read(self, size: int) -> bytes:
        content: bytes = self.request.recv(size, socket.MSG_WAITALL) if size else b""
        if len(content) < size:
            raise ConnectionError(f"expected {size} bytes, got {len(content)}")
        return content

    def _send_status(self, status: int) -> None:
        self.request.sendall(bytes([5, status, 0, IPV4_ADDRESS]) + bytes(6))

    def _forward(self, source: socket.socket, target: socket.socket) -> None:
        """Delivers each chunk half a round trip after the link has transmitted it."""
        chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def deliver_chunks() -> None:
            with contextlib.suppress(OSError):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while True:
                    due_s, chunk = chunks.get()
                    time.sleep(max(0, due_s - time.monotonic()))
                    if not chunk:
                        return target.shutdown(socket.SHUT_WR)
                    target.sendall(chunk)

        delivery = threading.Thread(target=deliver_chunks, daemon=True)
        delivery.start()
        with contextlib.suppress(OSError):
            while chunk := source.recv(CHUNK_SIZE):
                if source is self.request:
                    self.server.uploaded_bytes[self._index] += len(chunk)
                time.sleep(8 * len(chunk) / self.server.bits_per_s)
                chunks.put((time.monotonic() + self.server.round_trip_s / 2, chunk))
        chunks.put((time.monotonic() + self.server.round_trip_s / 2, b""))
        delivery.join()
