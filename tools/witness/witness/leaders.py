"""Who leads which view, as network/consensus/README.md tells it."""

from dataclasses import dataclass
from math import gcd

TERM_VIEWS = 1_024


def _scattered(members: list[int], first: int) -> list[int]:
    stride = max(1, int(0.382 * len(members)))
    while gcd(stride, len(members)) != 1:
        stride += 1
    return [members[(first + i * stride) % len(members)] for i in range(len(members))]


@dataclass(frozen=True)
class Rota:
    order: list[int]

    @staticmethod
    def of(regions: list[str], remote: list[str]) -> "Rota":
        """The order since rules 4: next is the region with the most left, but for the last."""
        members = [
            [validator for validator, own in enumerate(regions) if own == region]
            for region in dict.fromkeys(regions)
            if region not in remote
        ]
        members.sort(key=len, reverse=True)
        left = [_scattered(own, i * len(own) // len(members)) for i, own in enumerate(members)]
        order: list[int] = []
        last: list[int] = []
        while any(left):
            last = max((own for own in left if own and own is not last), key=len, default=last)
            order.append(last.pop(0))
        return Rota(order)

    def coming(self, view: int, count: int) -> list[int]:
        """The leader of a view, and those of the terms after it."""
        return [self.order[(view // TERM_VIEWS + term) % len(self.order)] for term in range(count)]

    def passed(self, first_view: int, last_view: int) -> list[int]:
        """The leaders of the terms that ended between two views."""
        terms = last_view // TERM_VIEWS - first_view // TERM_VIEWS
        return self.coming(first_view, terms) if self.order else []
