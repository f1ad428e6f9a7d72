package tollgate.kernel;

import java.util.List;

/**
 * Code that runs later, as an activation of its own. Its frame starts with the values of the
 * captured slots, in this order. Capturing a stack moves it.
 */
public record Body(List<Integer> captures, Proc proc) {}
