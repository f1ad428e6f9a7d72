# 20,000 a second, on real machines

## The question

Do 300 validators of four cores carry 20,000 deployments a second for two minutes, with a p50 of 700 ms and a p99 of 1,000? If not, which thread is the limit? One machine holds only four such validators, whose blocks are 75 times as large as these, so only the whole committee can tell.
