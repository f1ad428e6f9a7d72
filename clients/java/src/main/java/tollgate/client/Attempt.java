package tollgate.client;

import tollgate.codec.Bytes;

/** One copy of a deployment, on its way to one validator. */
record Attempt(Delivery delivery, Peer peer, Bytes bytes, boolean hasProgram) {}
