"""The file in which whoever harms a network notes each fault as it begins and ends."""

from dataclasses import replace
from pathlib import Path

from witness import record
from witness.network import Network
from witness.record import Fault, isolated_by


def begin(
    file: Path, network: Network, name: str, victims: list[str], are_dead: bool, at_ms: int
) -> None:
    """A fault has no length until it is ended."""
    numbers = sorted({each for victim in victims for each in network.named(victim)})
    isolated = isolated_by(numbers, list(range(len(network.apis))))
    fault = Fault(name, at_ms, at_ms, isolated, numbers if are_dead else [])
    with file.open("a", encoding="utf-8") as opened:
        opened.write(record.to_text(fault))


def end(file: Path, at_ms: int) -> None:
    match list(record.read(file)):
        case [*earlier, Fault() as last] if last.from_ms == last.until_ms:
            lines = [*earlier, replace(last, until_ms=at_ms)]
            file.write_text("".join(map(record.to_text, lines)), encoding="utf-8")
        case _:
            raise ValueError(f"{file} has no fault that has begun and not ended")
