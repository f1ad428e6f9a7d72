# Witnesses are drawn by lot

**Problem.** Views, rows and the completeness of a history took the word of three validators. That includes an honest one only up to nine. With 99 liars of 300, three at random all lie in 3.5% of reads, and the first three alike won, which quick liars always are. `vectors/inquiries.txt` shows it at ten validators.

**Options.** The odds are calculated for 99 liars of 300, who can also delay or silence anyone.

| Rule | A lie is believed | Asked, if all are up | If one of them is down |
|---|---|---|---|
| Over a third | Never | 100 | 101 |
| The first twelve alike | Always | 12 | 13 |
| All of a fresh twelve, or else over a third | 1.0 in a million | 12 | 101 |
| A fresh order, with one more for each that is passed over | 69.6 in a million | 12 | 14 |
| The same with three more | 1.3 in a million | 12 | 16 needed, about 23 asked |

**Choice.** The last. With one in twenty down, nearly half of all reads would fall back to a hundred under the third rule. Over a third alike always do, so up to 36 validators nothing rests on luck. At any size the odds stay under 3 in a million.

The rule looks only at the order and at who agrees, so timing cannot bend it. Errors are held to it too. A page goes as far as a sufficient set has searched: the twelve furthest of 23 pages would be the liars' too often.

**Cost.** Up to four times the requests, in committees of ten or more. A contract that each cut changes ends as `unconfirmed` more often. Liars who hold pages back can slow a reader of a large committee, but hide nothing. Proofs of rows would end the sampling for those, and are a feature.
