package tollgate.consensus;

/** What a validator knows of the order so far. Votes and proposals are decided from this alone. */
record Order(Certificates certificates, Chain chain, BlockStore blocks, Clocks clocks) {}
