"""Followers under faults. Each answers in a validator's place, and is held to its promises."""

import http.client
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from witness.closing import await_ready, await_receipt
from witness.devnet import Devnet
from witness.network import Api, Network
from witness.probes import Probes
from witness.record import Fault, now_ms
from witness.wire import Reader, nat, sized

_HOLD_S = 13
_DOWN_S = 3
_FOLLOWERS = 2
# A follower leaves a source alone for a minute after a false page, so that lie comes last.
_LIES = ["swallow", "replay", "expire", "garble"]
ROUNDS = ["kill", "pause", "tear", "wipe", "cut-off", "kill-source", "pause-source", *_LIES]
_EXPIRED = 7
"""Its place among the API's errors."""


class Relay(ThreadingHTTPServer):
    """Stands on loopback between the followers and one validator, and may lie in its name."""

    daemon_threads = True

    def __init__(self, api: str, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), _Relaying)
        self.target = urlsplit(api).netloc
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.conduct = ""
        self.lies = 0
        self._random = random.Random(seed)
        self._honest = b""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer(self, method: str, path: str, body: bytes) -> tuple[int, bytes]:
        conduct = self.conduct
        if conduct == "cut-off":
            time.sleep(_DOWN_S)
            raise ConnectionError
        if path == "/v1/batches" and conduct in ("swallow", "expire"):
            self.lies += 1
            word = b"\0" if conduct == "swallow" else b"\1" + nat(_EXPIRED) + sized(b"expired") * 2
            frame = b"\1" + b"".join(nat(i) + word for i in range(Reader(body[1:]).nat()))
            return 200, len(frame).to_bytes(4) + frame
        binary = "application/octet-stream"
        with closing(http.client.HTTPConnection(self.target, timeout=30)) as real:
            real.request(method, path, body or None, {"Accept": binary, "Content-Type": binary})
            response = real.getresponse()
            code, answer = response.status, bytearray(response.read())
        if path == "/v1/feed" and answer and conduct in ("garble", "replay"):
            self.lies += 1
            answer[self._random.randrange(len(answer))] ^= 1 << self._random.randrange(8)
            return code, self._honest if conduct == "replay" else bytes(answer)
        if path == "/v1/feed":
            self._honest = bytes(answer)
        return code, bytes(answer)


class _Relaying(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Relay

    def handle(self) -> None:
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        code, answer = self.server.answer(self.command, self.path, body)
        self.send_response_only(code)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def do_GET(self) -> None:
        self.do_POST()


class Followers:
    """The first follows three validators through relays, and the second asks it before those."""

    def __init__(self, devnet: Devnet, seed: int) -> None:
        self._devnet = devnet
        self._random = random.Random(seed)
        real = Network.read(devnet.folder)
        self._sources = list(range(len(real.apis)))[::-1][:3]
        self._relays = [Relay(real.apis[each], seed) for each in self._sources]
        sources = [relay.url for relay in self._relays]
        self.processes: list[int] = []
        apis: list[str] = []
        for _ in range(_FOLLOWERS):
            process, api = devnet.add_follower([*apis, *sources])
            self.processes.append(process)
            apis.append(api)
        self.network = replace(real, apis=apis + real.apis[_FOLLOWERS:])
        """As the probes see it."""

    def do(self, name: str, api: Api, probes: Probes) -> None:
        """Does one round, and waits until all are ready and receipts come again."""
        net, seat = self._devnet, self._random.randrange(_FOLLOWERS)
        own, source = self.processes[seat], self._sources[0]
        rounds: dict[str, Callable[[str], Fault]] = {
            "kill": partial(self._crash, own, seat, lambda _: None),
            "tear": partial(self._crash, own, seat, partial(net.tear, chance=self._random)),
            "wipe": partial(self._crash, own, seat, net.wipe),
            "pause": partial(self._pause, own, seat),
            "kill-source": partial(self._crash, source, source, lambda _: None),
            "pause-source": partial(self._pause, source, source),
            "cut-off": partial(self._misbehave, self._relays, list(range(_FOLLOWERS))),
        }
        time.sleep(_DOWN_S)
        fault = rounds.get(name, partial(self._misbehave, self._relays[:2], []))(name)
        api.recorder.write(fault)
        await_ready(api)
        await_receipt(probes.confirmed, fault.until_ms)
        print(f"{name}: recovered after {now_ms() - fault.until_ms} ms", file=sys.stderr)

    def _crash(self, process: int, seat: int, harm: Callable[[int], None], name: str) -> Fault:
        self._devnet.kill([process])
        from_ms = now_ms()
        harm(process)
        time.sleep(_DOWN_S)
        fault = Fault(name, from_ms, now_ms(), [seat], [seat])
        self._devnet.start([process])
        return fault

    def _pause(self, process: int, seat: int, name: str) -> Fault:
        self._devnet.signal([process], signal.SIGSTOP)
        from_ms = now_ms()
        time.sleep(_HOLD_S)
        fault = Fault(name, from_ms, now_ms(), [seat])
        self._devnet.signal([process], signal.SIGCONT)
        return fault

    def _misbehave(self, relays: list[Relay], isolated: list[int], name: str) -> Fault:
        lies = sum(relay.lies for relay in relays)
        for relay in relays:
            relay.conduct = name
        # An answer that had set out may still come.
        time.sleep(1)
        from_ms = now_ms()
        time.sleep(_HOLD_S)
        fault = Fault(name, from_ms, now_ms(), isolated)
        for relay in relays:
            relay.conduct = ""
        if name in _LIES and sum(relay.lies for relay in relays) == lies:
            raise ValueError(f"no follower was told the lie {name}")
        return fault
