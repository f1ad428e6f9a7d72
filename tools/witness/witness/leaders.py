"""Who leads which view, as docs/protocol.md tells it."""

from dataclasses import dataclass
from itertools import zip_longest

TERM_VIEWS = 1_024


@dataclass(frozen=True)
class Rota:
    order: list[int]

    @staticmethod
    def of(regions: list[str], remote: list[str]) -> "Rota":
        """Regions take turns in the order of first mention, and so do each one's members."""
        members = [
            [validator for validator, own in enumerate(regions) if own == region]
            for region in dict.fromkeys(regions)
            if region not in remote
        ]
        return Rota([each for turn in zip_longest(*members) for each in turn if each is not None])

    def coming(self, view: int, count: int) -> list[int]:
        """The leader of a view, and those of the terms after it."""
        return [self.order[(view // TERM_VIEWS + term) % len(self.order)] for term in range(count)]

    def passed(self, first_view: int, last_view: int) -> list[int]:
        """The leaders of the terms that ended between two views."""
        terms = last_view // TERM_VIEWS - first_view // TERM_VIEWS
        return self.coming(first_view, terms) if self.order else []
