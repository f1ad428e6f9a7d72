# 20,000 a second, on real machines

## The question

Do 300 validators of four cores carry 20,000 deployments a second for two minutes, with a p50 of 700 ms and a p99 of 1,000? If not, which thread is the limit? One machine holds only four such validators, whose blocks are 75 times as large as these, so only the whole committee can tell.

## The run

One run of `da52c4ba`. 152 machines of eight cores held two validators each, and twelve sent the freight workload's services. Packets were of 60,000 bytes. The load rose for 40 s, and was measured from second 50. The cluster took 183 core-hours.

None of 3 million deployments was unserved. An audit of one generator's record against all receipts was clean, in 95 s. **The p50 of each ten seconds was 650 to 790 ms and the p99 945 to 1,305, so the target is narrowly missed.** Hosts stole 2% from the median machine, and about half from the worst.

`execute` is the limit. It took 64% of a core at the median and nearly 90% on the slowest, and about 50 validators trailed. The loop took 45%, assistants 34, checks 25, the bulk worker 17 and the collector 10. The wait was 50 ms at the door, 35 in the lane, 410 in ordering, 65 in running and 160 in certifying.

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal%
      0   3294      0    495   2465  295 15/16 205/301 19/35 2/58
     10   8129      0    545   1030  291 19/23 168/309 31/56 2/53
     20  12646      0    795   1495  283 14/18 215/314 49/68 2/55
     30  16701      0    685   1065  284 16/18 207/314 59/79 2/57
     40  19906      0    690   1230  258 19/26 223/320 61/82 2/56
     50  19867      0    790   1305  244 19/23 222/317 66/85 2/53
     60  19822      0    730   1125  239 19/38 216/305 64/85 1/49
     70  20266      0    700   1095  246 19/22 208/294 64/86 2/50
     80  19899      0    700   1055  251 19/23 211/288 65/88 2/49
     90  20090      0    690   1040  252 19/21 209/297 63/87 2/54
    100  19828      0    715   1190  254 19/22 212/305 67/87 2/53
    110  19909      0    720   1120  254 18/22 210/304 63/86 2/52
    120  20065      0    755   1260  254 18/20 219/316 65/85 2/53
    130  20238      0    665   1075  252 19/22 201/309 62/87 2/55
    140  19872      0    650    990  253 19/21 198/305 64/89 3/51
    150  20154      0    685   1065  254 19/22 207/300 67/87 2/55
    160  19982      0    650    945  259 19/25 208/304 61/91 2/61

## A second run, and a question

The same layout ran `459dc185`, and did much worse: **83,158 of 2.4 million were unserved, and the p50 was 1,350 ms.** All twelve audits were clean, and no generator was late. `execute` took 70% of a core at the median, and a quarter of the validators kept up only by leaps.

These hosts had no AVX-512, and checked one signature in 56 µs, where others that day took 40 to 50. We have no such figure for the first run's. So is it the hosts, or the changes since? Only the same machines can tell, and the cost of a deployment does not need 300 of them. Two networks of 24 will share 24 machines at the same time, with four cores for each validator.

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal% door lane order run certify
      0   3246      0   565   855  295 18/18 230/326 25/37 2/51 19 13 382 42 156
     10   7687      0   765  1770  286 13/14 244/360 39/58 3/48 53 22 445 119 160
     20  12943      0   905  1825  279 12/12 257/339 56/70 2/58 88 19 451 302 235
     30  16455      0   765  1360  271 15/17 241/305 67/77 2/52 67 17 387 208 168
     40  18672     92  1275  2285  248 18/19 255/319 70/80 2/54 80 12 435 396 375
     50  17852  13118  1665   inf  235 17/19 268/333 68/78 1/54 88 13 442 541 593
     60  19229  11702  1395   inf  233 18/21 262/319 68/84 1/57 67 13 426 458 512
     70  18124  12160  1545   inf  228 17/19 260/319 67/81 1/56 86 13 449 505 524
     80  19373   8744  1420   inf  230 18/20 255/314 71/83 2/50 86 13 439 442 474
     90  18694   9923  1470   inf  229 18/19 250/308 69/81 2/54 85 13 434 481 506
    100  19377   8374  1420   inf  226 18/20 256/314 71/85 2/54 87 12 439 446 451
    110  19191   9223  1470   inf  222 18/20 251/311 71/84 1/50 87 13 428 469 511
    120  19913   6761  1180   inf  224 19/21 253/310 70/88 1/54 76 14 425 377 363
    130  18500   3019  1230   inf  226 17/19 259/320 70/83 1/51 91 14 431 409 339
    140  20455    134  1020 22480  226 19/21 247/321 71/85 2/51 72 14 420 345 297
    150  20609      0  1100  9040  230 19/21 245/315 72/89 2/54 85 13 437 366 295
    160  21401      0   940  1760  231 18/20 251/323 71/89 1/51 81 13 432 323 233

### It was the hosts, as far as 24 can show

| Side by side, for 70 s | Before the changes, `27cce010` | After, `18fb7c91` |
|---|---|---|
| Unserved of 1.4 million; p50, p99 | 0; 645, 980 | 0; 610, 860 |
| Share of a core: `execute`, the loop, assistants, checks | 61, 42, 31, 21 | 62, 41, 30, 19 |
| The compiler, history, the collector | 9, 15, 10 | 15, 12, 8 |
| Validators that leapt | 5 | 5 |

These hosts had AVX-512. Fifteen audits of each network were clean, and the sixteenth did not end in its 100 s. So the changes cost nothing at this rate, and shorten the wait. This does not rule out a cost that grows with the committee, or one of the door's 200 ms, which the run on 300 had and this one did not.
**20,000 a second needs quick cores:** with `execute` at two-thirds of a core on the median validator, slower hosts leave a quarter of the committee behind. The two clusters took 228 core-hours.
