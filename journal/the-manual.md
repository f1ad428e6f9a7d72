# A short manual

**Problem.** `docs/` had 60,000 words, and most were exact records of special cases in the code's own vocabulary. Known issues were two-thirds of the README. A review, by a model, found sentences that a newcomer could not read, and a constant that two pages gave differently (512 and 256; the code had 256).

**Chosen.** Each fact has one of three homes.

| Home | Holds | Kept true by |
|---|---|---|
| `docs/`, about 17,000 words | What a contract's author or an operator needs, with services first | Tests that save each listing and type each `console` block, and one that follows every link |
| `docs/reference/` | Commands, routes, errors, users' limits, settings and metrics | Being generated, and a test that it is current |
| A README beside each module | The exact rules | Whoever changes the module. Their numbers can still drift |

**Options.**

| For | Considered | Why not |
|---|---|---|
| The exact rules | `package-info.java` | They are mostly tables, which Javadoc makes hard to read, and users of a release need them too |
| Meanings of errors and limits | Strings in the code, or a table in the generator | The Javadoc was already there. The generator reads it with the JDK's parser, and the values by reflection |
| Metrics | Reading the source | They are declared as they are written out, so the generator scrapes one real validator, in about 10 s |
| The TypeScript client in a release | A packed archive | Packing a release would need npm, and would race with the web tests for `node_modules`. The release holds the source, and `clients/install` packs it there as in a checkout |

**What checking found.** The operators' steps were run once on real validators from a release archive: founding, a follower, replacing a member, a lost disk, `replay`, `resume` and a recovery.
The recovery failed as written, since it reused the name `change.json` from the earlier change. No test runs those pages' `sh` blocks.

Comparing every code span and quantity of the old pages with the new found half a section missing: the script that moved it took a shell comment for a heading. Comparing the known issues with the bugs' files found one left out, so a test now does that.
