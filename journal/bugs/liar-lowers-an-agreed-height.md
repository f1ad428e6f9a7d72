# One liar lowers the height of an agreed answer to 1

- Ids: `t-core-lib/lead-height`
- Status: fixed
- Found by: a model tester, while 0.7.0 was made
- Test: [`OneValidatorsWordTest.anAgreedHeightLiesBetweenHonestOnes`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`tally.test.ts`](../../clients/typescript/test/tally.test.ts)

**Seen.** A proxy before one of four validators changed only the height of its answers. In 20 of 20 reads, cells came back as of height 1, before their service existed.

**Cause.** Answers had to be alike but for their heights, and both clients gave the lowest. That held for views, cells, rows, pages of state and assets, and for TypeScript's dry runs with their times. A Java dry run had the height and time of whoever answered last.

**Fix.** `Agreement` takes a height, and a dry run's time, only once enough have given the answer at or below it, and enough at or above. Each group has an honest member.
Of four validators, two at one height will do, or any three. A validator that is asked again counts at both of its heights, so two are still enough if the others are down.

We did not demand equal heights, which validators in different regions seldom have. A tolerance of some heights would have left the liar that many.
If a value changes and changes back between two honest answers, a liar can still name a height in between. Only a proof of state could tell.

**Cost.** When heights differ, another round trip. By the sample's rule, a large committee is then asked about 60 to 90 times instead of 12; that was not measured.
