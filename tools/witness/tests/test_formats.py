"""The checker's own reading of the formats agrees with the committed vectors."""

import json
import tempfile
import unittest
from base64 import b64decode
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from witness import bls, curve, reads, record, wire
from witness.devnet import ROOT
from witness.ed25519 import Key
from witness.evidence import Evidence
from witness.load import Load, Wait
from witness.network import address_of
from witness.promises_history import signed_by_a_quorum
from witness.report import Report

VECTORS = json.loads((ROOT / "vectors" / "ledger.json").read_bytes())
VALIDATORS = len(VECTORS["committee"])


class FormatsTest(unittest.TestCase):
    def test_keys_addresses_and_signatures(self) -> None:
        key, deployment = Key(bytes.fromhex(VECTORS["keys"][0]["seed"])), VECTORS["deployments"][0]
        self.assertEqual(key.public.hex(), VECTORS["keys"][0]["publicKey"])
        self.assertEqual(address_of(key).hex(), VECTORS["purses"][0]["address"])
        self.assertIn(key.sign(bytes.fromhex(deployment["statement"])).hex(), deployment["bytes"])

    def test_receipts_verify_and_changed_ones_do_not(self) -> None:
        vectors = [each for each in VECTORS["certifiedReceipts"] if each["valid"]]
        self.assertTrue(vectors)
        for vector in vectors:
            data = bytes.fromhex(vector["bytes"])
            receipt, _ = wire.read_certified_receipt(wire.Reader(data), wire.Sizes(VALIDATORS))
            self.assertEqual(receipt.status.name, vector["status"])
            self.assertEqual(wire.digest(b"R" + receipt.raw).hex(), vector["leaf"])
            for spoiled in (data.replace(receipt.id, wire.ZERO, 1), data[:-1]):
                with self.assertRaises(wire.BadProofError):
                    wire.read_certified_receipt(wire.Reader(spoiled), wire.Sizes(VALIDATORS))

    def test_a_readers_answer_counts_only_if_the_certified_chain_bears_it_out(self) -> None:
        sizes, data = (
            wire.Sizes(VALIDATORS),
            bytes.fromhex(VECTORS["certifiedReceipts"][0]["bytes"]),
        )
        receipt, chain = wire.read_certified_receipt(wire.Reader(data), sizes)
        true = [data, b'{"value": ""}']
        false = [data.replace(receipt.id, wire.ZERO, 1), data[:-1], b'{"value": "x"}', b"{}"]
        false.append(b"\1" + wire.ZERO + wire.many([]) + wire.many([wire.ZERO + wire.nat(1 << 64)]))
        counts = reads.judge(true + false, {chain[-1].hash}, sizes, "")
        self.assertEqual(counts, {"receipts": 1, "views": 1, "wrong": len(false)})
        self.assertEqual(reads.judge([data], set(), sizes, ""), {"wrong": 1})

    def test_receipts_of_the_second_version_are_read_to_their_end(self) -> None:
        vectors = [bytes.fromhex(each["bytes"]) for each in VECTORS["secondVersionReceipts"]]
        receipts = [wire.read_receipt(wire.Reader(data + b"more")) for data in vectors]
        self.assertEqual([receipt.raw for receipt in receipts], vectors)
        self.assertEqual([receipt.refusal for receipt in receipts], [None, wire.Refusal.NO_ROOM])

    def test_a_certificate_holds_only_for_its_own_voters_and_network(self) -> None:
        vector, keys = VECTORS["certifiedReceipts"][0], [m["voteKey"] for m in VECTORS["committee"]]
        domain, body = VECTORS["networkId"] + "00", bytes.fromhex(vector["bytes"])

        def broken(domain: str, keys: list[str], body: bytes) -> set[str]:
            answer = record.Exchange("lookup", 0, vector["id"], 0, 2**62, 200, body)
            return Report(
                Evidence.of([record.Header(len(keys), domain, keys), answer], Load())
            ).broken()

        self.assertEqual(broken(domain, keys, body), set())
        for spoiled in (
            (domain[:-1] + "1", keys, body),
            (domain, keys[:1] * len(keys), body),
            (domain, keys, body[:-1] + bytes([body[-1] ^ 1])),
        ):
            self.assertEqual(broken(*spoiled), {"signed-by-a-quorum"})

    def test_one_forgery_among_many_answers_is_found_wherever_it_is(self) -> None:
        vector, keys = VECTORS["certifiedReceipts"][0], [m["voteKey"] for m in VECTORS["committee"]]
        header = record.Header(len(keys), VECTORS["networkId"] + "00", keys)
        body = bytes.fromhex(vector["bytes"])

        def scaled(factor: int) -> bytes:
            point = curve.times(factor % curve.ORDER, curve.read_signature(body[-96:]))
            return body[:-96] + b"".join(each.real.to_bytes(48) for each in point or ())

        def problems(forged: dict[int, bytes]) -> list[str]:
            answers = (
                record.Exchange("lookup", at, vector["id"], 0, 2**62, 200, forged.get(at, body))
                for at in range(100)
            )
            return list(filter(None, signed_by_a_quorum(Evidence.of([header, *answers], Load()))))

        self.assertEqual(problems({1: scaled(1)}), [])
        # The errors of the last pair cancel in a plain sum.
        for forged in ({1: scaled(2)}, {99: scaled(2)}, {50: scaled(3), 51: scaled(-1)}):
            self.assertIn(f"validator {min(forged)}'s", "".join(problems(forged)))
        with patch.object(bls, "_BATCH", 1):
            self.assertEqual(len(problems({1: scaled(2), 99: scaled(3)})), 2)

    def test_a_short_receipt_holds_only_if_it_is_true_and_was_asked_for(self) -> None:
        keys, domain = [m["voteKey"] for m in VECTORS["committee"]], VECTORS["networkId"] + "00"
        header = record.Header(len(keys), domain, keys)

        def holds(body: bytes, takes_short: bool) -> bool:
            id_ = body[2:34].hex()
            answer = record.Exchange("submit", 0, id_, 0, 2**62, 200, body, takes_short)
            return not Report(Evidence.of([header, answer], Load())).broken()

        for vector in VECTORS["shortReceipts"]:
            body = bytes.fromhex(vector["bytes"])
            self.assertEqual(holds(body, takes_short=True), vector["valid"], vector)
            self.assertFalse(holds(body, takes_short=False))

    def test_each_handover_is_signed_in_the_epoch_that_it_ends(self) -> None:
        """Three, as a real network of seven gave them."""
        saved = json.loads(Path(__file__).with_name("handovers.json").read_bytes())
        header = record.Header(7, saved["domain"], saved["voteKeys"])
        body = b64decode(saved["handovers"])

        def report(body: bytes) -> Report:
            answer = record.Exchange("handovers", 0, "", 0, 2**62, 200, body)
            return Report(Evidence.of([header, answer], Load()))

        self.assertEqual(set(report(body).findings["signed-by-a-quorum"]), {None})
        self.assertEqual(report(body.replace(b"europe", b"europa")).broken(), {"certified"})
        without_first = b"\2" + body[body.index(b"\1\2\7") :]
        self.assertEqual(report(without_first).broken(), {"signed-by-a-quorum"})

    def test_a_height_needs_a_quorum_of_its_own_committee(self) -> None:
        body = bytes.fromhex(next(v for v in VECTORS["certifiedReceipts"] if v["valid"])["bytes"])
        _, (*_, last) = wire.read_certified_receipt(wire.Reader(body), wire.Sizes(VALIDATORS))
        larger = [wire.Seat(b"", "")] * 3 * VALIDATORS

        def read(grown_after_height: int) -> None:
            grown = wire.Handover(replace(last, height=grown_after_height), 1, larger)
            wire.read_certified_receipt(wire.Reader(body), wire.Sizes(VALIDATORS, (grown,)))

        read(last.height)
        with self.assertRaisesRegex(wire.BadProofError, "too few voters"):
            read(last.height - 1)

    def test_balance_proofs_lead_to_the_state_root(self) -> None:
        vectors = [each for each in VECTORS["certifiedBalances"] if each["valid"]]
        self.assertTrue(vectors)
        for vector in vectors:
            as_list = b"\1\1" + bytes.fromhex(vector["bytes"])[1:]
            balances, _ = wire.read_balances(wire.Reader(as_list), wire.Sizes(VALIDATORS))
            self.assertEqual(balances, {bytes.fromhex(vector["address"]): vector["balance"]})

    def test_the_record_of_the_load(self) -> None:
        load = Load.read([ROOT / "tools/load/src/test/vectors/record.jsonl"])
        answers = load.answers
        self.assertEqual([answer.height for answer in answers[:2]], [77, None])
        self.assertEqual(answers[0].digest.hex(), "fffffffb")
        self.assertEqual(load.waits[:2], [Wait(5, 420), Wait(5, float("inf"))])

    def test_a_record_reads_back_with_faults_that_another_wrote(self) -> None:
        exchange = record.Exchange("cuts", 1, "", 2, 3, 200, b"\0\xff")
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder) / "record.jsonl"
            with closing(record.Recorder(path)) as recorder:
                recorder.write(exchange)
            with path.open("ab") as file:
                file.write(b'{"line": "Fault", "name": "x", "from_ms": 4, "until_ms": 5}\r\n\r\n')
            self.assertEqual(list(record.read(path)), [exchange, record.Fault("x", 4, 5)])
