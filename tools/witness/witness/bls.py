"""Verifies a sum of votes, with Tate's pairing done the plain way: a third of a second each."""

from functools import reduce

from witness import curve
from witness.curve import ORDER, PRIME, Number, Point

_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
_GENERATOR = bytes.fromhex(
    "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
    "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
)

_Polynomial = list[int]
"""Twelve coefficients, of the powers of a w whose sixth power is 1 + i."""
_ONE = [1] + [0] * 11


def verifies(keys: list[bytes], message: bytes, signature: bytes) -> bool:
    key, signed = reduce(curve.add, map(curve.read_key, keys)), curve.read_signature(signature)
    hashed = curve.hash_to_point(message, _SUITE)
    generator = curve.read_key(_GENERATOR)
    if not (key and signed and hashed and generator):
        return False
    ratio = _multiply(_miller(signed, generator), _miller((hashed[0], -hashed[1]), key))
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
