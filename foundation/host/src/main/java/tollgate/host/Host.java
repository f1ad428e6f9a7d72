package tollgate.host;

import java.util.random.RandomGenerator;

/** All that a validator may touch outside itself: real in a node, simulated in tests. */
public record Host(Loop loop, Network network, Disk disk, RandomGenerator random) {}
