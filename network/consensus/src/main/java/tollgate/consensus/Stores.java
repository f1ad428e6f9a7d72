package tollgate.consensus;

/** What consensus keeps on disk. */
record Stores(VoteLog voteLog, Archive archive) {}
