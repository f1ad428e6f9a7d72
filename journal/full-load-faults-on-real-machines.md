# A third fails at full load, on real machines

## The questions

On 300 validators of two cores at 10,000 a second, 0.7.0 shed a quarter of the load while 99 were away, and carried 3,500 a second as they came back. The door's brake, objections and catching up have since been redesigned, and tried on one machine and in the simulator. One machine holds 16 such validators, and has none of the uneven hosts that caused the stalls.

1. With no fault, do the fixes of rules 8 cost any wait or CPU?
2. When 99 are killed, a region among them, is anything shed, and what is the p99?
3. When they return after 40 s, how soon do they serve, and what does the network carry meanwhile?

The smallest cluster that answers these is the reference network itself: what 201 survivors must do depends on their number.

## The runs

76 machines of eight cores held four validators each, and eight more sent the freight workload's services. Packets were of 60,000 bytes. The load rose for 40 s. 99 were killed at second 100, all of us-east and eight in each other region, and started at 140. The load ended at 210. Each is one run, with a new seed.

**The hosts were noisy:** they stole 3 to 10% of the median machine's time, and 30 to 60% of the worst's. Earlier runs of 0.7.0 had 3%, and a p50 of 600. So only runs 2 and 3 compare: they had the same machines, in turn, and run 3 had somewhat less stolen.

| | 1. `5e3b274b` | 2. `84e0e8b9` | 3. Release 0.7.0 | Target |
|---|---|---|---|---|
| No fault, seconds 50 to 90: unserved of 400,000 | 219 | 0 | 66,303 | 0 |
| The same: p50, p99 in ms | 1,200 to 1,500; 2,500 to 11,700 | 1,080; 1,760 | 1,150; none | 550; 800 |
| The longest silence after the kill | 13.5 s | 19 s | 47 s | 5 s |
| Carried in the last ten seconds before the return | 5,492 | 2,139 | 0 | |
| Carried in the worst ten seconds of the return | 5,110 | 3,226 | 0 | 9,500 |
| From a returning validator's start until it serves: median, last | | 51 s, 80 s | | 20 s, 45 s |
| Unserved in all, of 1.9 million | 420,992 | 549,432 | 761,135 | 0 |
| Audit of one generator's record against all receipts | [False alarms](bugs/audit-takes-queued-for-run.md) | Clean. 15 validators were still catching up | Not run | |

**Every target is missed.** Run 2 beat 0.7.0 on the same machines in each row that has both.

## What they show

- **With exactly 201 left, the worst machine is the network.** In run 1 one survivor, with 34% of its time stolen, ran cuts 96% of the time at 5,300 a second. The doors were right to shed.
- **Each silence was one survivor.** In run 1 it leapt too slowly, since a starved loop read a link at 3 MB a second. In run 2 it had just [given up leaps for a snapshot](bugs/needed-survivor-is-silent.md), and 21 MiB took it 19 s.
- **With no fault, a fifth to a third of the validators trailed,** and kept up only by leaps. That is why nothing was shed, but it leaves no spare.
- **[Crews](crews.md) took ordering from about 680 ms to 525,** between runs 3 and 2. Certifying rose from 210 to 290, so the p50 hardly moved.
- **The pace halves on such hosts,** to a cut each 100 ms, in both releases.
- **A validator used about 135% of a core against 0.7.0's 125,** while it ran a fifth more. `execute` had 38, the loop 32, checks 21, assistants 16, the bulk worker 9 and the collector 8.

So the next gain must come from a cheaper deployment, and from a shorter way back for a needed validator.

## What went wrong in measuring

Run 1 had no run of 0.7.0 beside it, and we first read it as a regression. One cluster, of 57 core-hours, sent no load: its start time had passed while the files were copied. All three clusters took 330 core-hours.

## The tables

`a/b` is the median and the greatest, over validators or hosts. Waits are of what was scheduled in those ten seconds.

Run 2:

        sec  rcpt/s unserved     p50     p99   ready  cuts/s    cpu%   exec%  steal%
          0    1598       0     575    1040     299   18/19 116/154   15/27    8/42
         10    3935       0     770    1585     287   15/16 113/162   21/35    7/37
         20    6351       0     920    1700     282    8/11 127/165   31/42    7/39
         30    8195       0     875    1600     277    9/16 127/170   33/48    7/45
         40   10030       0     895    1515     255   10/12 130/175   38/51    5/41
         50    9735       0    1120    1900     244   10/11 139/182   42/54    6/51
         60   10141       0     975    1485     237   10/14 135/182   38/55    6/55
         70    9937       0    1015    1555     239   10/14 136/184   37/53    4/51
         80    9789       0    1200    2045     233   10/14 140/183   40/54    5/55
         90   10331    6120    1095     inf     208   10/18 135/178   38/53    5/55
        100     296   94946     inf     inf       0    0/15  51/106    1/31    4/53
        110       0   94534     inf     inf       0     0/8   35/97     0/9    4/52
        120     816   89924     inf     inf     189     4/6  72/124   20/32    4/48
        130    2139   76322     inf     inf     191     4/5  55/125   10/33    4/52
        140    3226   63154     inf     inf     193     3/4  85/119   19/26    7/51
        150    3480   63073     inf     inf     195   6/133  79/173   16/32    8/52
        160    5753   40731    2890     inf     195   8/124 107/190   28/47    6/47
        170    7553   18405    1915     inf     195    8/36 117/191   32/48    6/40
        180    9381    2223    1720     inf     184    9/35 129/187   35/49    5/44
        190    9701       0    1560   21185     178   10/37 138/185   40/56    4/43
        200   10644       0    1350   10250     182   10/44 137/186   40/59    5/43

Run 3:

        sec  rcpt/s unserved     p50     p99   ready  cuts/s    cpu%   exec%  steal%
          0    1434       0     665    2575     300   16/16 100/144   12/25    5/43
         10    3942     320     950   19295     300   13/14 116/170   19/30    5/41
         20    5543    5037    1100     inf     299   10/14 126/169   27/38    5/38
         30    7553    9087    1075     inf     294   10/11 118/178   28/41    4/32
         40    6644   31256    1605     inf     289    9/14 112/175   25/43    3/34
         50    7540   21800    1170     inf     288   10/13 121/167   31/46    3/37
         60    8299   17493    1155     inf     288    9/14 127/174   32/49    3/44
         70    8408   14880    1130     inf     285    9/21 127/179   31/49    3/37
         80    9088   12130    1145     inf     284    9/20 128/177   33/48    2/31
         90    8918   21856    1165     inf     256   10/21 129/178   36/56    2/40
        100     240  100000     inf     inf       0    0/19  36/176    1/53    1/41
        110       0  100000     inf     inf       0     0/7  28/159    0/41    1/53
        120       0   97094     inf     inf       0     0/8  23/128    0/34    1/49
        130       0   92020     inf     inf       0     0/6  20/131    2/37    1/60
        140       0   85634     inf     inf       0     1/5  23/125    2/33    3/64
        150    2806   73668     inf     inf     220   8/132  92/199   29/49    3/48
        160    5397   46588   21715     inf     245    7/49 108/192   27/47    3/47
        170    7806   22431    1155     inf     258    8/22 117/190   32/46    3/44
        180    8405    9732    1275     inf     259    9/14 127/191   34/47    3/48
        190    8993     129    1115   26575     256    9/19 124/192   33/50    3/49
        200    9620       0    1150   16770     252   10/19 128/191   34/51    3/47

## The second round of runs

Leaps now come from near servers, on a thread of their own. Cuts are sealed behind the next, and doubted blocks travel apart from cuts. The questions are the same three, and one more: does the rate with 201 left follow the slowest survivor's CPU?

One run of `da52c4ba`, with the same layout and faults, and no run of 0.7.0 beside it. **These hosts were calmer,** with 2% stolen from the median one and 30 to 50% from the worst, so it does not compare with runs 1 to 3.

| | 4. `da52c4ba` | Target |
|---|---|---|
| No fault, seconds 50 to 90: unserved; p50 and p99 of each ten seconds | 0; 600 to 645; 850 to 1,030 | 0; 550; 800 |
| The longest silence after the kill | 0.25 s | 5 s |
| Carried while 99 were away; the p50 | 6,889 to 8,562; about 2,500 | 10,000, or 0.8 of what the slowest can run |
| Carried in the worst ten seconds of the return | 8,712 | 9,500 |
| From a returning validator's first log line until it serves: median, last | 35 s, 72 s | 20 s, 45 s |
| Unserved in all, of 1.9 million | 90,576 | 0 |
| Audit of one generator's record against all receipts | Clean, in 63 s. Five validators were still filling | |

The silence is gone, and **the other targets are missed.** With 201 left, a certificate waited 1.2 s for one host that had 41% of its time stolen and 4% idle. The validator whose log we read spent its first 23 s running old cuts before it fetched a snapshot, reached the present 7 s later, and served after 18 s more.

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal%
      0   1650      0    460    705  300 19/19 93/125 13/22 5/45
     10   4052      0    545    930  294 19/20 96/127 20/30 7/49
     20   6275      0    685   1300  291 16/22 114/151 28/40 3/40
     30   8483      0    620   1035  294 14/15 114/151 32/45 3/44
     40   9920      0    600    960  295 14/17 114/155 34/46 2/40
     50   9991      0    635   1015  291 13/14 112/146 37/49 2/49
     60  10042      0    600    850  293 14/17 115/151 34/45 2/41
     70   9981      0    615    895  294 14/16 116/151 34/45 2/34
     80   9949      0    645   1030  290 12/14 116/163 38/53 2/41
     90  10046     48    640   2215  284 13/15 115/152 34/47 2/50
    100   6889  15387   2545    inf  197 9/11 97/129 25/34 1/31
    110   7675  22997   2880    inf  198 8/9 94/130 27/35 1/41
    120   7409  23471   2490    inf  199 8/9 89/119 29/37 1/37
    130   8562  15685   2340    inf  200 9/10 98/124 28/36 2/35
    140   8712   8786   2275    inf  200 9/9 105/131 29/38 3/39
    150   9321   4185   1775    inf  201 10/180 110/188 30/42 2/38
    160   9505     17   1750  23525  194 10/64 123/192 33/44 2/51
    170  11399      0   1225   8105  191 11/81 133/185 37/51 3/54
    180  11347      0    760   1260  195 11/44 124/180 37/51 2/38
    190  10062      0    650    990  207 13/19 116/165 35/47 2/37
    200   9975      0    655    935  219 12/14 117/157 36/46 2/34

## The release

The questions are the first three again, and two rows that had not been run: five minutes with no fault, and the loss of one region alone.

Two networks of `459dc185` ran in turn on the same 84 machines, with the same layout, for 209 core-hours. These hosts had no AVX-512. 1% was stolen from the median one, and up to 64% from the worst. No run of 0.7.0 stood beside them.
**All 16 audits were clean,** one for each generator's record, and no generator was late. After the second run about 73 validators were still fetching old receipts, and could not be asked.

| | `459dc185` | Target |
|---|---|---|
| No fault for five minutes: unserved of 3 million; p50, p99 | 0; 635, 985. Asia had 670, 1,060 | 0; 550, 800 |
| Terms ended by objections in those | 0 | 0 |
| The collector's pauses on about 40 validators: median, p99 | 39, 150 | 30, 80 |
| us-east is killed from second 60 to 90: unserved; p50, p99 | 0; 880, 1,290. Its own users had 955, 1,370 | 0; 1,300 |
| It returns: unserved; the worst ten seconds' p99; the median to serve, the last | 0; 3,515; 45 s, 171 s | |
| 99 are killed from second 160 to 200: unserved; the longest silence | 66,827 of 400,000; 0.95 s | 0; 5 s |
| Carried meanwhile, in each ten seconds | 5,656, 8,172, 9,319, 8,869 | 10,000 |
| They return: the worst ten seconds; the median to serve, the last | 7,186; 45 s, 66 s | 9,500; 20 s, 45 s |

The region's loss meets its target, narrowly. **The rest are missed.** With 201 left, the slowest survivor's host was 10% idle and had 11 cuts waiting: a cut took it 109 ms, and the median survivor 61. One term was ended by an objection, during the second return.

Three changes came after these runs. A door closes at 750 ms behind again, [where these had 200](the-wait-on-real-machines.md). A returning validator [waits for a long leap](coming-back.md) before it asks for a snapshot. And queued calls hold more deadlines.

The last five columns are the mean times at the door, in the lane, in ordering, in running and in certifying. With no fault:

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal% door lane order run certify
      0   1582      0   510  1065  300 18/18 106/147 17/26 3/31 19 6 362 19 160
     10   4018      0   710  1590  299 16/17 133/165 26/35 2/26 47 21 461 63 167
     20   6318      0   850  1425  292 9/11 136/173 34/47 2/33 61 24 500 174 158
     30   8450      0   675  1070  295 11/12 132/171 36/50 1/26 47 25 409 106 138
     40   9924      0   700  1080  293 10/11 134/168 40/54 1/30 51 24 412 134 132
     50   9999      0   770  1185  279 10/11 142/176 46/59 1/42 72 26 420 192 145
     60  10008      0   705  1065  282 10/12 135/167 41/55 1/16 54 24 411 151 132
     70  10059      0   670  1030  287 10/12 133/167 40/53 1/35 50 25 399 101 132
     80   9940      0   705  1125  287 11/11 136/167 45/56 1/47 58 26 404 113 136
     90   9975      0   705  1065  287 10/11 138/170 40/56 1/42 57 25 408 131 137
    100  10090      0   665   995  287 11/12 133/167 39/53 1/35 48 25 397 112 133
    110   9982      0   650   930  288 11/12 131/162 40/52 1/27 45 24 389 107 131
    120  10022      0   685   975  287 10/11 135/172 43/58 1/30 57 26 396 132 130
    130   9949      0   625   860  287 12/13 128/163 39/54 0/37 39 25 382 107 130
    140  10060      0   630   895  290 11/12 130/161 39/52 1/38 43 25 384 88 127
    150   9843      0   655  1010  291 11/12 131/164 42/58 1/38 52 25 386 99 131
    160  10177      0   660  1090  290 11/12 134/172 42/58 0/33 52 26 402 122 132
    170   9990      0   595   805  291 13/14 125/166 39/56 0/39 34 25 369 76 128
    180  10009      0   580   785  291 13/14 125/163 39/55 1/37 31 25 366 73 126
    190   9939      0   645   880  286 12/13 133/165 43/58 1/63 42 25 386 94 132
    200  10037      0   655   880  284 11/11 132/171 41/57 0/62 42 25 395 96 134
    210   9993      0   610   825  284 12/13 127/176 38/56 0/61 34 24 380 77 131
    220   9979      0   620   910  285 13/13 128/165 38/56 0/63 38 24 380 84 133
    230  10015      0   645  1000  285 12/13 129/165 40/55 1/64 45 24 390 106 132
    240  10002      0   635   955  285 12/13 128/165 40/54 1/61 43 24 389 89 133
    250  10025      0   600   825  287 13/14 125/169 38/56 0/56 34 24 372 72 132
    260   9984      0   610   840  287 13/13 126/178 38/59 1/56 32 24 373 86 135
    270  10000      0   600   865  288 14/15 127/182 39/60 0/56 33 24 371 78 132
    280  10068      0   625   890  287 11/12 127/166 41/56 0/62 35 25 379 97 133
    290   9945      0   575   785  288 14/15 122/162 37/51 0/62 27 24 363 65 131
    300   9999      0   590   795  290 13/14 128/163 37/53 1/59 31 24 370 60 133
    310  10007      0   605   800  290 13/14 128/164 38/52 1/62 32 25 377 62 135
    320   9925      0   630   875  290 12/13 128/163 43/58 1/62 41 25 379 72 132
    330  10078      0   630   885  290 11/12 126/169 41/54 1/63 40 25 384 85 130
    340  10036      0   575   780  290 13/14 121/168 37/51 1/56 29 24 370 58 127

With faults:

    sec rcpt/s unserved p50 p99 ready cuts/s cpu% exec% steal% door lane order run certify
      0   1607      0   480   880  300 19/19 105/157 17/32 1/41 12 5 340 17 153
     10   4066      0   610   945  296 17/18 132/172 25/39 2/40 27 17 409 53 160
     20   6334      0   830  1500  289 10/12 136/175 34/47 1/45 70 24 479 156 161
     30   8459      0   635   950  288 12/12 132/172 37/51 1/35 35 24 391 105 137
     40   9879      0   630   905  288 11/12 130/180 39/58 1/35 38 25 384 107 131
     50  10018      0   645   935  283 11/12 134/178 40/56 1/21 42 25 387 106 129
     60   9764      0   855  1205  215 10/11 132/178 38/54 0/25 47 20 474 128 212
     70   9911      0   870  1185  216 10/11 132/180 39/59 0/21 49 20 471 129 224
     80   9886      0   935  1375  216 10/10 136/184 44/58 1/25 57 21 475 138 257
     90   9245      0  1645  3515  214 9/10 148/185 39/54 1/31 103 24 571 254 664
    100  10410      0  1365  1835  213 10/11 140/186 37/57 1/30 76 24 518 226 587
    110  10143      0  1415  1985  209 10/11 142/188 37/50 1/20 76 23 576 304 552
    120  10467      0   935  1365  210 10/12 142/192 43/60 1/19 54 23 473 334 274
    130  10087      0   730   965  217 10/12 134/188 39/59 1/15 38 20 437 229 133
    140  10088      0   665   895  217 10/12 132/182 39/59 1/13 37 21 407 114 122
    150   9955     14   655  3280  219 11/12 132/181 41/57 1/17 35 21 400 104 121
    160   5656  28428  3270   inf  198 7/8 108/167 29/49 0/14 37 32 856 148 1434
    170   8172  15200  2195   inf  198 8/8 118/170 35/55 0/10 52 33 821 126 967
    180   9319  10440  1920   inf  198 10/10 123/160 36/50 0/9 49 32 707 117 982
    190   8869  12759  1805   inf  199 9/9 115/160 35/52 0/15 42 35 640 93 930
    200   7186  22926  3370   inf  200 7/7 117/165 34/46 1/15 79 30 1009 164 1109
    210   8939  10660  1560   inf  200 10/10 119/191 31/52 1/31 43 36 552 141 920
    220   9449   3247  1480   inf  200 10/10 132/188 36/50 1/31 55 32 503 247 684
    230   9974     15  1305 22575  195 10/11 139/191 38/53 1/47 72 26 502 336 458
    240   9845      0  1425 13540  197 11/12 144/183 41/56 1/41 77 22 686 409 384
    250  12164      0   920  2545  194 12/13 147/184 45/60 1/30 66 20 446 359 243
