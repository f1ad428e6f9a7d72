package tollgate.bench.merge;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import tollgate.bench.merge.MergeBench.GrowthPoint;

/** Draws the three merges' times against the number of blocks, as SVG with logarithmic axes. */
public final class GrowthPlot {
  private static final int LEFT = 70;
  private static final int RIGHT = 520;
  private static final int TOP = 50;
  private static final int BOTTOM = 350;

  private final List<GrowthPoint> points;
  private final int lowDecade;
  private final int highDecade;
  private final StringBuilder svg = new StringBuilder();

  private GrowthPlot(List<GrowthPoint> points) {
    this.points = points;
    var logs =
        points.stream()
            .flatMap(p -> List.of(p.mergeMs(), p.pairwiseMs(), p.reExecutingMs()).stream())
            .mapToDouble(GrowthPlot::log)
            .summaryStatistics();
    lowDecade = (int) Math.floor(logs.getMin());
    highDecade = (int) Math.floor(logs.getMax()) + 1;
  }

  public static String of(List<GrowthPoint> points, int perBlock) {
    GrowthPlot plot = new GrowthPlot(points);
    plot.add(
        "<svg xmlns='http://www.w3.org/2000/svg' width='720' height='400' viewBox='-20 0 720 400' font-family='sans-serif' font-size='13'>");
    plot.add("<rect x='-20' width='720' height='400' fill='white'/>");
    plot.text(LEFT, 28, "start", "black", "Time to merge one cut, on one core");
    plot.text(
        (LEFT + RIGHT) / 2.0,
        390,
        "middle",
        "black",
        format("blocks of %,d deployments", perBlock));
    plot.axes();
    plot.series("re-executing", "#b3451e", GrowthPoint::reExecutingMs);
    plot.series("pairwise", "#8a6d00", GrowthPoint::pairwiseMs);
    plot.series("merge rule", "#1f5fa8", GrowthPoint::mergeMs);
    return plot.svg.append("</svg>\n").toString();
  }

  private void axes() {
    for (int decade = lowDecade; decade <= highDecade; decade++) {
      double ms = Math.pow(10, decade);
      add(format("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y(ms), RIGHT));
      text(LEFT - 8, y(ms) + 4, "end", "#555", format(decade < 0 ? "%.3f ms" : "%,.0f ms", ms));
    }
    points.forEach(p -> text(x(p), BOTTOM + 20, "middle", "#555", Integer.toString(p.blocks())));
  }

  private void series(String name, String colour, ToDoubleFunction<GrowthPoint> ms) {
    StringBuilder path = new StringBuilder();
    for (GrowthPoint point : points) {
      double y = y(ms.applyAsDouble(point));
      path.append(format("%.1f,%.1f ", x(point), y));
      add(format("<circle cx='%.1f' cy='%.1f' r='3' fill='%s'/>", x(point), y, colour));
    }
    add(format("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", path, colour));
    double last = ms.applyAsDouble(points.getLast());
    text(RIGHT + 10, y(last) + 4, "start", colour, format("%s, %,.0f ms", name, last));
  }

  private double x(GrowthPoint point) {
    double first = log(points.getFirst().blocks());
    double span = Math.max(log(points.getLast().blocks()) - first, 0.1);
    return LEFT + (RIGHT - LEFT) * (log(point.blocks()) - first) / span;
  }

  private double y(double ms) {
    return BOTTOM - (BOTTOM - TOP) * (log(ms) - lowDecade) / (highDecade - lowDecade);
  }

  private void text(double x, double y, String anchor, String colour, String words) {
    add(
        format(
            "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>",
            x, y, anchor, colour, words));
  }

  private void add(String element) {
    svg.append(element).append('\n');
  }

  private static double log(double value) {
    return Math.log10(Math.max(value, 0.001));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not among the dependencies.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
