"""A network as a client knows it: its file, its validators' API, and how to sign a transfer."""

import http.client
import json
import re
import secrets
import threading
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from urllib.parse import urlsplit

from witness.ed25519 import Key
from witness.leaders import Rota
from witness.record import Echo, Exchange, Payment, Recorder, now_ms
from witness.wire import Reader, Sizes, digest, many, nat, read_handovers, sized, statement

TIMEOUT_S = 6
_BINARY = "application/octet-stream"
_TEXTUAL = ("status", "history", "metrics", "run", "stream")
_SHORT = "&form=short"
_USERS_MAX = 40_000
_INT, _STRING, _BYTES = b"\2", b"\3", b"\5"


@dataclass(frozen=True)
class Network:
    domain: bytes
    """The network's id and epoch, as they are signed."""
    apis: list[str]
    regions: list[str]
    vote_keys: list[str]
    users: int
    remote_regions: list[str] = field(default_factory=list)
    deposit_price: int = 1

    @staticmethod
    def read(path: Path) -> "Network":
        file = json.loads((path / "network.json" if path.is_dir() else path).read_bytes())
        return Network(
            bytes.fromhex(file["networkId"]) + nat(file["epoch"]),
            [seat["api"] for seat in file["validators"]],
            [seat["region"] for seat in file["validators"]],
            [seat["voteKey"] for seat in file["validators"]],
            min(_USERS_MAX, file["funding"].get("developmentPurses", 0) // 2),
            file.get("remoteRegions", []),
            file.get("storage", {}).get("tokensPerUnit", 1),
        )

    @property
    def rota(self) -> Rota:
        return Rota.of(self.regions, self.remote_regions)

    def named(self, name: str) -> list[int]:
        """The validators of a region or a host, or those with numbers such as 7 or 0-23."""
        everyone = range(len(self.apis))
        if numbers := re.fullmatch(r"(\d+)(?:-(\d+))?", name):
            first, last = int(numbers[1]), int(numbers[2] or numbers[1])
            found = list(range(first, last + 1)) if last in everyone else []
        else:
            hosts = [urlsplit(api).hostname for api in self.apis]
            found = [each for each in everyone if name in (self.regions[each], hosts[each])]
        if not found:
            raise ValueError(f"{name} names no region, host or validators of this network")
        return found

    def quiet_user(self, rank: int) -> Key:
        """One of the funded users whom the freight workload uses least."""
        return _development_key(self.users - 1 - rank)


def development_address(number: int, purses: int) -> bytes:
    """Of one of a genesis's ordinary purses."""
    own, user = divmod(number, min(_USERS_MAX, purses // 2))
    return address_of(_development_key(user), str(own) if own else "")


@cache
def _development_key(user: int) -> Key:
    return Key(digest(f"tollgate/development-key/{user}".encode()))


def address_of(key: Key, label: str = "") -> bytes:
    policy = digest(b"P\1\1\0" + key.public + b"\0")
    return digest(b"A" + policy + sized(label.encode()))


@dataclass(frozen=True)
class Cashier:
    """Signs calls of examples/transfer.rho, or of echo.rho. The key's main purse pays the fuel."""

    domain: bytes
    program: bytes
    key: Key
    forger: Key | None = None
    """Signs in the key's place."""
    other_domain: bytes | None = None
    """Stands in for the network's."""
    opens_ms: int = -10_000
    """When the window opens, from the signing."""

    def sign(self, label: str, to: bytes, tokens: int, lifetime_ms: int) -> tuple[Payment, bytes]:
        signed_ms = now_ms()
        from_ms, until_ms = signed_ms + self.opens_ms, signed_ms + lifetime_ms
        arguments = [_BYTES + sized(to), _INT + nat(2 * tokens)]
        id_, deployment = self._deploy(arguments, ["", label], from_ms, until_ms)
        payer, source = address_of(self.key).hex(), address_of(self.key, label).hex()
        is_forged = bool(self.forger or self.other_domain)
        payment = Payment(
            id_, signed_ms, payer, source, to.hex(), tokens, until_ms, is_forged, from_ms
        )
        return payment, deployment

    def sign_echo(self, text: str, turns: int, lifetime_ms: int) -> tuple[Echo, bytes]:
        arguments = [_STRING + sized(text.encode()), _INT + nat(2 * turns)]
        window_ms = now_ms() + self.opens_ms, now_ms() + lifetime_ms
        id_, deployment = self._deploy(arguments, [""], *window_ms)
        return Echo(id_, text), deployment

    def sign_call(
        self,
        values: list[int | str | bytes],
        labels: list[str],
        pins: dict[str, str],
        lifetime_ms: int,
    ) -> tuple[str, bytes]:
        """Of any program. Each purse and each import is the key's own, by label."""
        own = address_of(self.key)
        imports = [own + sized(label.encode()) + bytes.fromhex(pin) for label, pin in pins.items()]
        window_ms = now_ms() + self.opens_ms, now_ms() + lifetime_ms
        return self._deploy(list(map(_data, values)), labels, *window_ms, many(imports))

    def sign_with_clauses(
        self,
        values: list[int | str | bytes],
        labels: list[str],
        clauses: list[bytes],
        keys: list[Key],
        lifetime_ms: int,
    ) -> tuple[str, bytes]:
        """Of a program with no imports, which those keys sign for the account of this one."""
        window_ms = now_ms() + self.opens_ms, now_ms() + lifetime_ms
        arguments = list(map(_data, values))
        return self._deploy(arguments, labels, *window_ms, clauses=clauses, keys=keys)

    def _deploy(
        self,
        arguments: list[bytes],
        labels: list[str],
        from_ms: int,
        until_ms: int,
        imports: bytes = b"\0",
        clauses: list[bytes] | None = None,
        keys: list[Key] | None = None,
    ) -> tuple[str, bytes]:
        domain = self.other_domain or self.domain
        window = nat(from_ms) + nat(until_ms - from_ms)
        purses = many([b"\1\1\1\0" + sized(label.encode()) for label in labels])
        call = digest(self.program) + sized(many(arguments)) + many([self.key.public]) + purses
        intent = domain + window + secrets.token_bytes(8) + call + imports
        intent = b"\2" + intent + many(clauses) if clauses else b"\1" + intent
        id_ = digest(b"D" + intent)
        signed = statement("deployment", domain, id_)
        signatures = (b"\1" + key.sign(signed) for key in keys or [self.forger or self.key])
        return id_.hex(), intent + b"".join(signatures) + sized(self.program)


def _data(value: int | str | bytes) -> bytes:
    if isinstance(value, int):
        return _INT + nat(2 * value)
    return _STRING + sized(value.encode()) if isinstance(value, str) else _BYTES + sized(value)


def _events(stop_height: int, lines: Iterable[bytes]) -> bytes:
    """A cursor is `HEIGHT.INDEX` after a receipt, and `HEIGHT` after all of a cut."""
    taken = []
    for line in lines:
        taken.append(line)
        cursor = re.fullmatch(rb"id: (\d+)(\.\d+)?\n", line)
        if cursor and int(cursor[1]) + (not cursor[2]) >= stop_height:
            return b"".join(taken)
    raise http.client.IncompleteRead(b"".join(taken))


class Api:
    """Sends requests from any thread, and records each with whatever came back."""

    def __init__(self, network: Network, recorder: Recorder) -> None:
        self.members = list(range(len(network.apis)))
        """Those of the newest committee that is known, in its order."""
        self.sizes = Sizes(len(network.apis))
        self.rota = network.rota
        self.recorder = recorder
        self._urls = [urlsplit(api) for api in network.apis]
        self._idle = [deque[http.client.HTTPConnection]() for _ in network.apis]
        self._vote_keys = [bytes.fromhex(key) for key in network.vote_keys]
        self._following = threading.Lock()

    @property
    def size(self) -> int:
        return len(self.members)

    def follow(self, answer: Exchange) -> None:
        """Takes an answer of `handovers`. Its signatures are judged with the rest of the record."""
        if answer.code != 200:
            return
        sizes = read_handovers(Reader(answer.body), self.sizes.first)
        with self._following:
            if len(sizes.handovers) <= len(self.sizes.handovers):
                return
            for seat in sizes.handovers[-1].seats:
                if seat.vote_key not in self._vote_keys:
                    self._vote_keys.append(seat.vote_key)
                    self._urls.append(urlsplit(seat.api))
                    self._idle.append(deque())
            self.members = list(map(self._vote_keys.index, sizes.handovers[-1].vote_keys))
            self.sizes = sizes

    def status(self, validator: int) -> Exchange:
        return self._ask("status", validator, "/v1/status")

    def metrics(self, validator: int) -> Exchange:
        return self._ask("metrics", validator, "/metrics")

    def latest(self, validator: int) -> Exchange:
        return self._ask("checkpoint", validator, "/v1/checkpoints/latest")

    def handovers(self, validator: int) -> Exchange:
        return self._ask("handovers", validator, "/v1/handovers?afterEpoch=0")

    def submit(self, validator: int, id_: str, deployment: bytes) -> Exchange:
        """Half of all ids take the short form."""
        path = "/v1/deployments?waitMs=3000" + (_SHORT if id_ < "8" else "")
        return self._ask("submit", validator, path, id_, deployment)

    def lookup(self, validator: int, id_: str) -> Exchange:
        return self._ask("lookup", validator, f"/v1/deployments/{id_}", id_)

    def whole_run(self, validator: int, id_: str) -> Exchange:
        return self._ask("run", validator, f"/v1/deployments/{id_}", id_)

    def cuts(self, validator: int, heights: range) -> Exchange:
        return self._ask("cuts", validator, f"/v1/cuts?from={heights.start}&limit={len(heights)}")

    def history(self, validator: int, purse: bytes, cursor: str = "") -> Exchange:
        path = f"/v1/purses/{purse.hex()}/history?limit=20" + (cursor and f"&cursor={cursor}")
        return self._ask("history", validator, path, purse.hex() + (cursor and f"@{cursor}"))

    def stream(self, validator: int, purse: bytes, heights: range) -> Exchange:
        """A purse's events, until a cursor has passed the heights. One that ends sooner fails."""
        path = f"/v1/purses/{purse.hex()}/events?cursor={heights.start - 1}"
        subject = f"{purse.hex()} {heights.start} {heights.stop}"
        return self._ask("stream", validator, path, subject, read=partial(_events, heights.stop))

    def balances(self, validator: int, addresses: list[bytes], height_min: int) -> Exchange:
        body = b"\1" + many(addresses)
        path = f"/v1/balances?minHeight={height_min}"
        return self._ask("balances", validator, path, str(height_min), body)

    def _ask(
        self,
        kind: str,
        validator: int,
        path: str,
        subject: str = "",
        body: bytes | None = None,
        read: Callable[[http.client.HTTPResponse], bytes] | None = None,
    ) -> Exchange:
        connection = self._connection(validator)
        headers = {} if kind in _TEXTUAL else {"Accept": _BINARY, "Content-Type": _BINARY}
        sent_ms = now_ms()
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            if read and response.status == 200:
                with response, closing(connection):
                    code, answer = response.status, read(response)
            else:
                code, answer = response.status, response.read()
                self._idle[validator].append(connection)
        except (OSError, http.client.HTTPException):
            connection.close()
            # Whatever broke this one has probably broken the others.
            self._hang_up(validator)
            code, answer = 0, b""
        exchange = Exchange(
            kind, validator, subject, sent_ms, now_ms(), code, answer, _SHORT in path
        )
        self.recorder.write(exchange)
        return exchange

    def _connection(self, validator: int) -> http.client.HTTPConnection:
        try:
            return self._idle[validator].pop()
        except IndexError:
            url = self._urls[validator]
            is_tls = url.scheme == "https"
            kind = http.client.HTTPSConnection if is_tls else http.client.HTTPConnection
            return kind(url.netloc, timeout=TIMEOUT_S)

    def _hang_up(self, validator: int) -> None:
        with suppress(IndexError):
            while True:
                self._idle[validator].pop().close()
