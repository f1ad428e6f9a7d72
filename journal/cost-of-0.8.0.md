# What a deployment costs, beside 0.7.0

Rules 8, leaps and accounts added work to each cut, and [sealing behind](sealing-behind.md) and [the changes outside the ledger](outside-the-ledger.md) took some away. Their own figures came from a busy machine. These are whole networks of four validators with the regions' delays, by `tools/stages --no-profile --warm-up 40`. The builds ran in turn, three times each, on a machine of 32 cores that ran nothing else. No audit failed.

## 8,000 service calls a second on one core, for 30 s

| | Release 0.7.0 | `32006ce2` |
|---|---|---|
| CPU for a deployment, in µs | 108, 109, 121 | 133, 138, 107 |
| p50, in ms | 589, 688, 853 | 1,148, 1,201, 479 |
| p99, in ms | 1,240, 1,173, 17,049 | none, none, 720 |
| Unserved, of 240,000 | 0, 0, 6 | 2,863, 2,839, 0 |

The generator was late in the newer build's second run.

## At the target rates, for 60 s

Three networks ran side by side, and every generator was late. So these compare only with each other. No run passed.

| Unserved; µs | Release 0.7.0 | `653216fa` |
|---|---|---|
| Services, 10,000 on one core | 157,008; 146. 95,718; 130. 132,841; 145 | 197,636; 170. 126,584; 142. 164,430; 156 |
| Plain, 6,500 on one core | 90,027; 214. 77,448; 204. 110,012; 237 | 134,589; 290. 91,772; 229. 99,813; 251 |
| Services, 20,000 on two cores | 176,759; 122. 87,050; 112. 175,754; 119 | 210,689; 123. 81,926; 111. 145,098; 117 |

The newer build's first run waited most for its host: 170 s over all cores, against 4 to 72 in the others.

## What they show

**On one core the newer build is no cheaper, and near its limit it is dearer:** in five of six pairs with services. On two cores they are alike. Both are four to five times the roofline of 26 µs.

It seems to have two states. The run that kept up cost 107 µs, and those that fell behind cost a quarter more. We have no profile of the second. Leaps, serving them, and queueing a call that does not fit, which costs about 35 µs, all begin only once a validator is behind. They are the first suspects.
