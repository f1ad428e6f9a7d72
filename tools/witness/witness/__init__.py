"""Holds a Tollgate network to its promises, from outside and with none of its code.

`probes` and `closing` write a record of requests and raw answers, while `nemesis` or anyone else
does harm. `evidence` reads the record back, and the `promises_*` modules judge it offline.
"""
