# A power cut at full load, on real machines

## The questions

Cuts are now [sealed behind the next](sealing-behind.md), final deployments wait in [a durable queue](binding-finality.md), and validators apply [certified changes](leaps.md). All three have met only simulated power cuts, since a killed process keeps its page cache.

1. Does every receipt survive a cut everywhere at 10,000 a second, which drops unsynced writes? How long is the silence?
2. Where does a returning validator spend its time, and what does a starved survivor do while its vote is needed?

Neither depends on there being 300, so 96 validators of two cores answer them, each on a machine and disk of its own.

## The first run

One run of `27cce010`. Packets were of 60,000 bytes, and eight machines sent the freight workload's services. The load rose for 40 s. 31 validators were killed at second 70, all of us-east among them, and started at 110. The power went at 170, and all were started 3 s later. The cluster took 36 core-hours.

**No receipt was lost or changed.** Each generator's record was audited against all receipts. Seven audits were clean, and the eighth had [a false alarm](bugs/audit-takes-queued-for-run.md). Five to nine validators were still fetching old receipts when they were asked. Six generators were late at some point.

- The silence after the power cut was 33 s, and the rate took 30 s more to recover. One validator took 9 s to open its ledger, and 15 s to run about 70 cuts again in cold code.
- With 31 away the network carried 5,500 a second. The three slowest survivors had 3 to 8% of their machines idle: 11 to 32% was stolen, and the kernel and the tunnels took a quarter. There `execute` ran a third of the time, and waited for a core for 45%. So every thread's CPU counts, and not only that one's.
- The 31 served after 34 s at the median. Three had not by the power cut.

The last five columns are the mean times at the door, in the lane, in ordering, in running and in certifying.

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal% door lane order run certify
      0   1640      0   475   670   96 19/19 111/145 13/27 2/51 13 4 332 26 132
     10   4049      0   625  1030   93 18/19 105/142 21/31 5/48 31 22 406 53 146
     20   6211      0   830  1665   91 11/13 119/158 29/42 4/45 82 39 463 158 161
     30   8430      0   745  1370   91 10/10 119/160 31/46 3/43 66 36 427 168 142
     40   9885      0   730  1515   88 10/11 120/153 35/47 2/38 68 33 405 187 145
     50   9980      0   795  1415   87 10/10 124/156 39/46 3/28 88 31 414 249 151
     60   9746    206   860  3220   88 10/11 125/155 37/50 4/29 95 33 443 236 150
     70   5162  43205  3455   inf   63 7/8 94/133 24/42 3/32 55 25 922 246 1223
     80   5574  45994  3110   inf   63 7/7 85/146 21/36 2/33 33 29 759 140 1496
     90   6059  39655  2385   inf   64 6/7 88/138 27/39 1/30 39 30 670 120 1186
    100   5478  47319  3625   inf   64 6/6 74/128 19/37 1/37 33 29 733 148 1312
    110   5480  39629  3675   inf   64 7/7 89/128 23/39 3/37 37 25 995 139 1221
    120   4556  51228   inf   inf   64 7/8 87/168 19/33 7/53 34 22 1604 293 1399
    130   7741  18768  1600   inf   62 8/9 109/174 29/41 6/68 65 20 612 333 500
    140   8126  15771  1500   inf   58 9/10 122/175 32/42 4/67 89 18 595 417 398
    150   9473  10485  1400   inf   52 10/11 128/168 34/53 5/52 108 18 521 454 354
    160   9956  15011  1280   inf   60 10/11 128/156 36/51 5/57 121 19 507 398 289
    170    720  98303   inf   inf    0 - - - 5/50 0 0 0 0 0
    180      0  94756   inf   inf    0 1/5 152/166 25/31 8/59 0 0 0 4097 2070
    190      0  91675   inf   inf    0 2/6 137/158 19/32 8/67 0 0 0 5984 3612
    200   1261  90542   inf   inf   50 6/6 139/170 36/46 6/46 227 25 1609 2741 3025
    210   1167  70478   inf   inf   62 3/4 113/154 36/58 3/44 226 203 4582 2369 865
    220   3445  13747 21810   inf   74 6/6 132/165 54/68 4/55 116 27 531 831 585
    230   6885      0  1475 26245   75 6/7 128/165 41/57 5/58 97 27 518 474 358

## The release

The same layout ran `18fb7c91`, with **packets of 1,500 bytes and 0.1% lost,** so that it also asks what those cost. The power went at second 115, and all were started 3 s later. The cluster took 34 core-hours.

**No receipt was lost or changed: all eight audits were clean.** One to three validators could not be asked. The silence was 36 s, and the network carried 3,900 a second when the load ended, 30 s after that.

**Before the cut, the target for such packets was missed:** in seconds 50 to 100 the p50 was 1,660 ms, and 19,695 of 500,000 were unserved. Seven generators were late at some point. Hosts stole 7% of the median machine's time, against 3% in the first run, and about half of the worst's.
`execute` ran as much as then, 37%, but waited longer for a core, and each machine's two cores also served its tunnel. The mean times in running and in certifying were two to three times the first run's. [An earlier build](ordinary-packets-on-real-machines.md) had a p50 of 835 to 1,235 with such packets, on machines of eight cores. No other build ran beside this one, so the share of the packets, the hosts and the changes is not known.

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal% door lane order run certify
      0   1544      0   640  1205   95 17/17 99/134 16/24 5/54 20 5 451 33 145
     10   3927      0   915  1835   93 12/12 124/147 21/29 8/52 78 19 574 126 163
     20   6365      0   915  1950   89 8/10 113/144 28/39 7/66 108 19 538 226 169
     30   8222      0   870  1670   90 8/8 117/146 33/44 4/63 119 17 478 214 138
     40   9631      0  1155  2275   85 10/10 122/143 37/45 6/59 145 17 539 344 230
     50   9077   1394  1600   inf   83 9/10 126/154 40/48 7/54 177 18 550 500 377
     60   9520   3652  1695   inf   84 10/11 122/145 37/45 8/47 130 18 591 579 489
     70   9932   3691  1610   inf   84 10/11 124/140 36/44 8/50 141 17 633 482 412
     80   9544   4150  1685   inf   81 10/11 124/150 38/50 7/58 131 18 548 547 466
     90   9049   6808  1665   inf   82 9/10 129/151 36/50 7/58 122 18 489 603 497
    100   9754   6725  1490   inf   86 10/10 124/150 36/48 7/72 122 17 523 486 398
    110   5157  66297   inf   inf    0 - - - 6/61 0 0 0 0 0
    120      0  97128   inf   inf    0 0/1 148/156 25/27 9/58 0 0 0 2524 858
    130      0  90715   inf   inf    0 1/7 139/152 19/33 8/61 0 0 0 5839 2532
    140      0  84598   inf   inf   65 3/9 78/148 11/38 7/54 94 21 0 5065 4733
    150   1809  87800   inf   inf   68 3/4 132/156 39/53 7/56 636 111 2954 2331 970
    160   1766  76050   inf   inf   76 4/5 121/154 55/73 4/54 304 367 3909 2682 684
    170   3895  16004 23615   inf   77 6/6 123/148 61/73 4/49 120 22 503 633 432
