# What the fixes of 0.7.0 cost

Each run is `tools/stages --rate 2000 --seconds 25 --warm-up 15 --purses 200000 --no-profile`: four validators of one core with the regions' delays, on one quiet machine of 32 cores.
The two commits ran in turn, each with a new seed. Every audit was clean, and nothing was unserved. The fixes were measured together, so no figure belongs to one of them.

| Three runs each | 0.6.0 (`93d85472`) | `752ca001` |
|---|---|---|
| Plain: p99, ms | 487, 486, 506 | 481, 481, 521 |
| Plain: the worst region's | 494, 491, 521 | 492, 500, 537 |
| Plain: µs of CPU for a deployment | 318, 339, 422 | 337, 324, 424 |
| Services: p99 | 453, 458, 472 | 453, 470, 460 |
| Services: the worst region's | 463, 468, 476 | 462, 474, 472 |
| Services: µs | 256, 244, 300 | 258, 265, 280 |

The third runs were slower for both commits. The runs are short, so up to a third of the CPU is the JIT's, and a cost of a few percent would not show. The limit and full size were not measured.
