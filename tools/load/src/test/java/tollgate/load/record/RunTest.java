package tollgate.load.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tollgate.codec.Hash;
import tollgate.codec.MalformedException;
import tollgate.load.plan.Action;
import tollgate.load.plan.Plan;
import tollgate.load.plan.Planned;
import tollgate.load.plan.Population;
import tollgate.load.plan.Schedule;

class RunTest {
  private static final Plan PLAN = new Plan(1, Schedule.steady(300, 6), new Population(400, 2));

  @TempDir Path folder;

  @Test
  void theFormatIsPinned() throws IOException {
    Path file = folder.resolve("pinned");
    List<Action> actions =
        List.of(
            new Action.Transfer(1, 2, 3),
            new Action.CompanySpend(1, 2, 3),
            new Action.Payout(1, List.of(new Action.Sum(2, 3))),
            new Action.Settle(1, 2, 3, 4, 5),
            new Action.OpenAuction(1, 2, 3),
            new Action.Bid(4, 1, 2),
            new Action.Close(4),
            new Action.OpenLane(1),
            new Action.Post(7, 1, 2),
            new Action.Claim(7, 1),
            new Action.Cancel(7, 8));
    try (RecordWriter out = new RecordWriter(file, header(0, new Share(1, 2, 3)))) {
      out.write(new Line.Opening(4, List.of(1, 2), List.of(10L, 20L)));
      for (Action action : actions) {
        out.write(sent(new Planned(actions.indexOf(action), 5, 6, 1, action)));
      }
      out.write(new Line.End(actions.size()));
    }
    Path pinned =
        Path.of(System.getProperty("tollgate.root"), "tools/load/src/test/vectors/record.jsonl");
    assertThat(file).hasSameTextualContentAs(pinned);
    assertThat(Run.read(List.of(pinned)).sent().stream().map(it -> it.planned().action()).toList())
        .isEqualTo(actions);
  }

  @Test
  void sharesMergeIntoTheWholeRun() throws IOException {
    List<Path> shares = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      shares.add(write(0, new Share(i % 2, 1 + i / 2, 3)));
    }
    assertThat(Run.read(shares).sent()).isEqualTo(Run.read(List.of(write(0, Share.ALL))).sent());
  }

  @Test
  void aLongRecordInAnyOrderReadsBackInThePlansOrder() throws IOException {
    List<Line.Sent> all = new ArrayList<>();
    new Plan(2, Schedule.steady(SentSpool.PARSED_TOGETHER + 1, 2), PLAN.population())
        .forEach(planned -> all.add(sent(planned)));
    Path file = file("");
    try (RecordWriter out = new RecordWriter(file, header(0, Share.ALL))) {
      for (Line.Sent sent : all.reversed()) {
        out.write(sent);
      }
      out.write(new Line.End(all.size()));
    }
    assertThat(Run.read(List.of(file)).sent().stream().toList()).isEqualTo(all);
    assertThat(new ArrayList<>(Run.read(List.of(file)).sent())).isEqualTo(all);
  }

  @Test
  void aRecordSavedByAnEditorReadsTheSame() throws IOException {
    Path file = write(0, Share.ALL);
    Run clean = Run.read(List.of(file));
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n") + "\r\n");
    assertThat(Run.read(List.of(file))).isEqualTo(clean);
  }

  @Test
  void recordsThatDoNotBelongTogetherAreRefused() throws IOException {
    Path whole = write(0, Share.ALL);
    assertRefused("different runs", whole, write(1, Share.ALL));
    assertRefused("recorded twice", whole, write(0, new Share(null, 1, 2)));
  }

  @Test
  void aDamagedRecordIsRefusedWithTheCause() throws IOException {
    String text = Files.readString(write(0, Share.ALL));
    assertRefused("no header", file(""));
    assertRefused("line 1", file("freight"));
    assertRefused("line 1", file("null"));
    assertRefused("version 2", file(text.replace("\"version\":1", "\"version\":2")));
    assertRefused("cut short", file(text.substring(0, text.lastIndexOf('{'))));
    assertRefused("line 2", file(text.replaceFirst("\"id\":\"", "\"id\":\"x")));
    assertRefused("line 2", file(text.replaceFirst("\"id\":\"[0-9a-f]*\",", "")));
    assertRefused("does not fit", file(text.replaceFirst("\"from\":", "\"from\":9999")));
    assertRefused("UTF-8", Files.write(folder.resolve("binary"), new byte[] {-1, -2}));
  }

  private void assertRefused(String cause, Path... files) {
    assertThatThrownBy(() -> Run.read(List.of(files)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(cause);
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "run", ""), text);
  }

  private Path write(long startMs, Share share) throws IOException {
    Path file = file("");
    try (RecordWriter out = new RecordWriter(file, header(startMs, share))) {
      long count = 0;
      for (Planned planned : PLAN) {
        if (share.holds(planned)) {
          out.write(sent(planned));
          count++;
        }
      }
      out.write(new Line.End(count));
    }
    return file;
  }

  private static Line.Header header(long startMs, Share share) {
    return new Line.Header(Line.VERSION, Hash.ZERO, PLAN, startMs, 4, 0, List.of("a", "b"), share);
  }

  private static Line.Sent sent(Planned planned) {
    Hash id = Hash.ofText("" + planned.sequence());
    return planned.sequence() == 1
        ? new Line.Sent(id, planned, 1, null, Line.Sent.EXPIRED)
        : new Line.Sent(id, planned, 1, new Answer(420, 3, 1, false, 77, -5, null, null), null);
  }
}
