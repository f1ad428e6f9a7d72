"""Signing by RFC 8032. It leaks timing, so it is for development keys alone."""

from hashlib import sha512

_FIELD = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _FIELD) % _FIELD
_BASE_X = 15112221349535400772501151409588531511454012693041857206046113283949847762202
_BASE_Y = 4 * pow(5, -1, _FIELD) % _FIELD

_Point = tuple[int, int, int, int]


def _add(p: _Point, q: _Point) -> _Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % _FIELD, (p[1] + p[0]) * (q[1] + q[0]) % _FIELD
    c, d = 2 * p[3] * q[3] * _D % _FIELD, 2 * p[2] * q[2] % _FIELD
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _FIELD, g * h % _FIELD, f * g % _FIELD, e * h % _FIELD


def _times_base(scalar: int) -> bytes:
    total: _Point = (0, 1, 1, 0)
    power: _Point = (_BASE_X, _BASE_Y, 1, _BASE_X * _BASE_Y % _FIELD)
    for bit in range(scalar.bit_length()):
        if scalar >> bit & 1:
            total = _add(total, power)
        power = _add(power, power)
    inverse = pow(total[2], -1, _FIELD)
    x, y = total[0] * inverse % _FIELD, total[1] * inverse % _FIELD
    return (y | (x & 1) << 255).to_bytes(32, "little")


def _hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(sha512(data).digest(), "little") % _ORDER


class Key:
    def __init__(self, seed: bytes) -> None:
        expanded = sha512(seed).digest()
        self._scalar = int.from_bytes(expanded[:32], "little") & (2**254 - 8) | 2**254
        self._prefix = expanded[32:]
        self.public = _times_base(self._scalar)

    def sign(self, message: bytes) -> bytes:
        nonce = _hash_to_scalar(self._prefix + message)
        commitment = _times_base(nonce)
        challenge = _hash_to_scalar(commitment + self.public + message)
        return commitment + ((nonce + challenge * self._scalar) % _ORDER).to_bytes(32, "little")
