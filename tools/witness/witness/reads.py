"""Verifies the answers that `tools/readers` has saved, each after its length in four bytes.

A pairing takes seconds here. So each answer is held to one chain of checkpoints, and only that
chain's newest certificate has its signature verified.
"""

import json
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

from witness import bls, wire
from witness.network import Network
from witness.wire import BadProofError, Checkpoint, Reader, Sizes, require

_CUTS_AT_ONCE = 20


def saved_in(file: Path) -> Iterator[bytes]:
    with file.open("rb") as answers:
        while length := answers.read(4):
            yield answers.read(int.from_bytes(length))


def certified_chain(network: Network) -> set[bytes]:
    """The hash of every checkpoint so far, in a network that is in its first epoch."""

    def get(path: str) -> bytes:
        binary = {"Accept": "application/octet-stream"}
        request = urllib.request.Request(network.apis[0] + path, headers=binary)
        with urllib.request.urlopen(request, timeout=30) as answer:
            return bytes(answer.read())

    sizes, top = Sizes(len(network.apis)), json.loads(get("/v1/status"))["height"]
    chain: list[Checkpoint] = []
    while not chain or chain[-1].height < top:
        first = chain[-1].height + 1 if chain else 1
        _, page = wire.read_cuts(Reader(get(f"/v1/cuts?from={first}&limit={_CUTS_AT_ONCE}")), sizes)
        require(not chain or page[0].hash == chain[-1].hash, "a broken chain")
        chain += page
    votes = chain[-1].votes[0]
    keys = [bytes.fromhex(key) for i, key in enumerate(network.vote_keys) if votes.voters >> i & 1]
    message = wire.statement("vote", network.domain, wire.digest(votes.ballot))
    claim = bls.Claim(tuple(keys), message, votes.signature)
    require(not bls.some_false([claim]), "a false certificate")
    return {each.hash for each in chain}


def judge(answers: Iterable[bytes], chain: set[bytes], sizes: Sizes, value: object) -> Counter[str]:
    """Counts them by kind, or as wrong. A view has no proof, and must give `value`."""
    proofs: dict[str, Callable[[Reader, Sizes], list[Checkpoint]]] = {
        "balances": _read_balance,
        "receipts": lambda r, sizes: wire.read_certified_receipt(r, sizes)[1],
    }

    @cache
    def kind_of(answer: bytes) -> str:
        if answer.startswith(b"{"):
            return "views" if json.loads(answer).get("value", answer) == value else "wrong"
        for kind, read in proofs.items():
            with suppress(BadProofError, ValueError):
                if read(Reader(answer), sizes)[-1].hash in chain:
                    return kind
        return "wrong"

    return Counter(map(kind_of, answers))


def _read_balance(r: Reader, sizes: Sizes) -> list[Checkpoint]:
    r.version()
    *_, root = wire.read_balance_proof(r)
    chain = wire.read_certified(r, sizes)
    require(root == chain[0].state_root, "a balance outside the state")
    return chain
