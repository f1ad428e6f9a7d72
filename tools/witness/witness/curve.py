"""Points of BLS12-381, and hashing to them by RFC 9380. It is slow, and for public values alone."""

from dataclasses import dataclass
from functools import cache, reduce
from hashlib import sha256

_SEED = -0xD201000000010000
ORDER = _SEED**4 - _SEED**2 + 1
_COFACTOR = (_SEED - 1) ** 2 // 3
PRIME = _COFACTOR * ORDER + _SEED


@dataclass(frozen=True, slots=True)
class Number:
    """`real + imaginary * i`, modulo the prime. A signature's coordinates are real."""

    real: int
    imaginary: int = 0

    def __add__(self, other: "Number") -> "Number":
        return Number((self.real + other.real) % PRIME, (self.imaginary + other.imaginary) % PRIME)

    def __neg__(self) -> "Number":
        return Number(-self.real % PRIME, -self.imaginary % PRIME)

    def __sub__(self, other: "Number") -> "Number":
        return self + -other

    def __mul__(self, other: "Number") -> "Number":
        a, b, c, d = self.real, self.imaginary, other.real, other.imaginary
        return Number((a * c - b * d) % PRIME, (a * d + b * c) % PRIME)

    def __truediv__(self, other: "Number") -> "Number":
        scale = pow(other.real**2 + other.imaginary**2, -1, PRIME)
        return self * Number(other.real * scale, -other.imaginary * scale)


Point = tuple[Number, Number] | None
"""None is the point at infinity."""

_ZERO = Number(0)
# Hashing lands on y² = x³ + Ax + B, which an isogeny of degree 11 carries to y² = x³ + 4.
_A = Number(
    0x144698A3B8E9433D693A02C96D4982B0EA985383EE66A8D8 << 184
    | 0xE8981AEFD881AC98936F8DA0E0F97F5CF428082D584C1D
)
_B = Number(
    0x12E2908D11688030018B12E8753EEE3B2016C1F0F24F4070 << 192
    | 0xA0B9C14FCEF35EF55A23215A316CEAA5D1CC48E98E172BE0
)
_NOT_A_SQUARE = Number(11)
_DEGREE = 11


def slope(p: tuple[Number, Number], q: tuple[Number, Number], a: Number = _ZERO) -> Number | None:
    """Of the line through two points, or None if it is vertical."""
    (x1, y1), (x2, y2) = p, q
    if x1 != x2:
        return (y2 - y1) / (x2 - x1)
    return None if y1 == -y2 else (Number(3) * x1 * x1 + a) / (y1 + y1)


def add(p: Point, q: Point, a: Number = _ZERO) -> Point:
    if p is None or q is None:
        return p or q
    if (steepness := slope(p, q, a)) is None:
        return None
    x = steepness * steepness - p[0] - q[0]
    return x, steepness * (p[0] - x) - p[1]


def times(count: int, point: Point, a: Number = _ZERO) -> Point:
    """Of a real point. The total is kept as (x / z², y / z³), which saves a division a step."""
    if point is None:
        return None
    own_x, own_y = point[0].real, point[1].real
    x, y, z = 1, 1, 0
    for bit in f"{count:b}":
        x, y, z = _twice(x, y, z, a.real)
        if bit == "0":
            continue
        square = z * z % PRIME
        run, rise = (own_x * square - x) % PRIME, (own_y * square * z - y) % PRIME
        if not z:
            x, y, z = own_x, own_y, 1
        elif not run and not rise:
            x, y, z = _twice(x, y, z, a.real)
        else:
            cube, shifted = run**3 % PRIME, x * run * run % PRIME
            x = (rise * rise - cube - 2 * shifted) % PRIME
            y, z = (rise * (shifted - x) - y * cube) % PRIME, z * run % PRIME
    return (Number(x) / Number(z**2), Number(y) / Number(z**3)) if z else None


def _twice(x: int, y: int, z: int, a: int) -> tuple[int, int, int]:
    square = y * y % PRIME
    rise, shifted = (3 * x * x + (a and a * z**4)) % PRIME, 4 * x * square % PRIME
    x = (rise * rise - 2 * shifted) % PRIME
    return x, (rise * (shifted - x) - 8 * square * square) % PRIME, 2 * y * z % PRIME


def read_signature(data: bytes) -> Point:
    """From its uncompressed form. None unless it is in the group."""
    x, y = (Number(int.from_bytes(half)) for half in (data[:48], data[48:]))
    is_on_curve = len(data) == 96 and max(x.real, y.real) < PRIME and y * y == x * x * x + Number(4)
    return (x, y) if is_on_curve and times(ORDER, (x, y)) is None else None


@cache
def read_key(data: bytes) -> Point:
    """From its compressed form. A key comes from the network file, and so is trusted."""
    x = Number(int.from_bytes(data[48:]), int.from_bytes(data[:48]) % 2**381)
    square = x * x * x + Number(4, 4)
    length = _root(Number(square.real**2 + square.imaginary**2) + _ZERO) or _ZERO
    halves = ((Number(square.real) + each) / Number(2) for each in (length, -length))
    real = next(filter(None, map(_root, halves)))
    y = Number(real.real, (Number(square.imaginary) / (real + real)).real)
    return x, y if (2 * y.imaginary > PRIME) == bool(data[0] & 0x20) else -y


def hash_to_point(message: bytes, suite: bytes) -> Point:
    tail = suite + bytes([len(suite)])
    first = int.from_bytes(sha256(bytes(64) + message + b"\0\x80\0" + tail).digest())
    uniform = b""
    for block in range(1, 5):
        mixed = first ^ int.from_bytes(uniform[-32:])
        uniform += sha256(mixed.to_bytes(32) + bytes([block]) + tail).digest()
    halves = (Number(int.from_bytes(half) % PRIME) for half in (uniform[:64], uniform[64:]))
    return times(1 - _SEED, reduce(add, (_carry(_land(half)) for half in halves)))


def _root(square: Number) -> Number | None:
    """The real root of a real number, if it has one."""
    root = Number(pow(square.real, (PRIME + 1) // 4, PRIME))
    return root if root * root == square else None


def _land(u: Number) -> Point:
    """The simplified map of Shallue, van de Woestijne and Ulas."""
    ratio = _NOT_A_SQUARE * u * u
    first = -_B / _A * (Number(1) + Number(1) / (ratio * ratio + ratio))
    for x in (first, ratio * first):
        if y := _root(x * x * x + _A * x + _B):
            return x, y if y.real % 2 == u.real % 2 else -y
    raise ArithmeticError("one of the two always has a root")


def _carry(point: Point) -> Point:
    """The isogeny, by Vélu's sum over its kernel in place of the standard's 53 coefficients."""
    x = y = _ZERO
    for member in _kernel():
        (x1, y1), (x2, y2) = add(point, member, _A) or (_ZERO, _ZERO), member or (_ZERO, _ZERO)
        x, y = x + x1 - x2, y + y1 - y2
    return x / Number(_DEGREE**2), y / Number(_DEGREE**3)


@cache
def _kernel() -> list[Point]:
    """The only subgroup of that order."""
    tries = (times(_COFACTOR * ORDER // _DEGREE, _land(Number(u)), _A) for u in range(1, 9))
    generator = next(filter(None, tries))
    return [times(count, generator, _A) for count in range(_DEGREE)]
