# The witness verified only 30 certificates and read no stream, and a test of liars could skip itself

- Ids: K61
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`test_formats.py`](../../tools/witness/tests/test_formats.py), [`test_promises.py`](../../tools/witness/tests/test_promises.py), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**Certificates.** A pairing in Python takes a third of a second, so the witness took a sample. It now verifies every distinct certificate, a thousand at a time, with one pairing for each key.
Each signature gets a random weight of 64 bits, since two errors can cancel in a plain sum. The test plants such a pair, and single forgeries, among a hundred answers.

**Streams.** After the faults, each validator streams its share of the run's heights for one purse, and `streams-leave-nothing-out` holds that to the history. No stream is read during a fault.

**The test of liars** needs a cut with two receipts, and skipped itself if its seven payments gave none. It now pays until there is one.

**Syncing** is no check that the witness could make: a killed process keeps its page cache. Only a power cut shows it, in the simulator, or on other machines with `witness record` watching.

**Cost.** A record of three minutes had 7,231 signatures, of which the sample took 44. Judging it all took 79 s of CPU, which is spread over the cores.
