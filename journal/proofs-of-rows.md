# Proofs of rows

**Problem.** A row was the word of a third of the validators. No follower could serve one, and no one could show a third party what a table had held.

**Choice.** The nodes of a service's B+ tree are already records of the state tree. So a proof is the records that a read touches, and the verifier repeats the read. The node finds those records by running the verifier's own walk. One piece of code then proves a row, an absence and a range, and a page has only one possible length. No rules change.

| Option | Why not |
|---|---|
| A Merkle tree for each table | New rules, a migration, and more hashing for every write |
| Record what the runtime reads | Its caches hide reads, and it loads more than a client needs |
| Let the answer say how many rows it has | A liar could give one row a page |
| Leave the program out, and fetch it by hash | It gives a table's number and types. A saved proof must stand alone |
| Merge the paths | They share only their top few levels. Not tried |

**What it meets.** The label and the charter are proved at the same height, so the page is of the deployment and the code that it names. A service past its end has no proof, since its rows are being cleared. A row from before an upgrade is padded after it is verified.

**Old validators.** A client that fell back whenever the route was missing would let a liar skip the proof. It falls back only while a certified checkpoint shows rules before 8, and then needs several validators to agree, as before. The first version waited for `no-such-path`, which only the stand-ins gave: a real node of 0.7.0 takes the path for that of a longer label, and answers 405.

**Cost.** The stored formats now have three readers: the runtime, Java's walk and TypeScript's. `RowProofTest` compares the first two on random tables, and `vectors/rows.txt` the last two. Proofs are made between cuts, on the thread that executes, within the share that all reads have. A page ends at 256 records to bound that pause.
