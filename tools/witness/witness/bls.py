"""Verifies sums of votes in batches, with Tate's pairing done the plain way."""

import secrets
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context

from witness import curve
from witness.curve import ORDER, PRIME, Number, Point

_BATCH = 1_000
_WEIGHT_BITS = 64
_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_GENERATOR = bytes.fromhex(
    "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
    "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
)

_Polynomial = list[int]
"""Twelve coefficients, of the powers of a w whose sixth power is 1 + i."""
_ONE = [1] + [0] * 11


@dataclass(frozen=True)
class Claim:
    """That the holders of these keys signed this message."""

    keys: tuple[bytes, ...]
    message: bytes
    signature: bytes


def some_false(claims: list[Claim]) -> set[Claim]:
    """Verifies all, on every core. Of each batch that fails, it gives the first false claim."""
    batches = [claims[at : at + _BATCH] for at in range(0, len(claims), _BATCH)]
    if len(batches) < 2:
        return set(filter(None, map(_first_false, batches)))
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as pool:
        return set(filter(None, pool.map(_first_false, batches)))


def _first_false(claims: list[Claim]) -> Claim | None:
    if _all_hold(claims):
        return None
    while half := len(claims) // 2:
        claims = claims[half:] if _all_hold(claims[:half]) else claims[:half]
    return claims[0]


def _all_hold(claims: list[Claim]) -> bool:
    """With one pairing for each key. Random weights keep two errors from cancelling."""
    signed: Point = None
    hashed: dict[bytes, Point] = {}
    for claim in claims:
        signature = curve.read_signature(claim.signature)
        if not signature:
            return False
        weight = 1 + secrets.randbits(_WEIGHT_BITS)
        signed = curve.add(signed, curve.times(weight, signature))
        point = curve.times(weight, curve.hash_to_point(claim.message, _SUITE))
        for key in claim.keys:
            hashed[key] = curve.add(hashed.get(key), point)
    if not signed:
        return False
    ratio = _ONE
    for key, total in [(_GENERATOR, (signed[0], -signed[1])), *hashed.items()]:
        if not (total and (at := curve.read_key(key))):
            return False
        ratio = _multiply(ratio, _miller(total, at))
    power = _ONE
    for bit in f"{(PRIME**12 - 1) // ORDER:b}":
        power = _multiply(power, power)
        power = _multiply(power, ratio) if bit == "1" else power
    return power == _ONE


def _miller(point: tuple[Number, Number], at: tuple[Number, Number]) -> _Polynomial:
    value = _ONE
    walker: Point = point
    for bit in f"{ORDER:b}"[1:]:
        value = _multiply(value, value)
        for other in (walker, point)[: 1 + int(bit)]:
            value = _multiply(value, _line(walker, other, at))
            walker = curve.add(walker, other)
    return value


def _line(p: Point, q: Point, at: tuple[Number, Number]) -> _Polynomial:
    """The line through two points, at a key. The final power erases vertical ones."""
    if not (p and q and (slope := curve.slope(p, q))):
        return _ONE
    line = [0] * 12
    for power, factor in ((0, at[1]), (1, -slope * at[0]), (3, slope * p[0] - p[1])):
        line[power], line[power + 6] = factor.real - factor.imaginary, factor.imaginary
    return line


def _multiply(left: _Polynomial, right: _Polynomial) -> _Polynomial:
    product = [0] * 23
    for i, a in enumerate(left):
        for j, b in enumerate(right, i):
            product[j] += a * b
    for power in range(22, 11, -1):
        product[power - 6] += 2 * product[power]
        product[power - 12] -= 2 * product[power]
    return [each % PRIME for each in product[:12]]
