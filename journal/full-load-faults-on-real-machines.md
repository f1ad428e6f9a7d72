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
