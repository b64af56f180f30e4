package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch takes a few round trips, whatever its size and its chains. */
@ParameterizedClass
@EnumSource(Server.class)
class RoundTripsTest extends OnEachServer {
  private static final int MAX_TRIPS = 15;

  enum Way {
    READY_MADE(""),
    COLUMNS("columns: {table: wards, key_column: id, fields: {bed: bed, seen: seen, note: note}},"),
    INSERTS("statements: {write: 'INSERT INTO moves (id, bed) VALUES (:entity, :value.bed)'},"),
    QUERIES("statements: {write: 'SELECT note_move(:entity, :value.bed)'},");

    final String options;

    Way(String forParts) {
      options =
          "{%s events: {move: 'INSERT INTO moves (id, bed) VALUES (:entity, :value)'}}"
              .formatted(forParts);
    }
  }

  private final Map<String, Long> tokens = new HashMap<>();
  private TripCounter counter;
  private long lastToken;

  RoundTripsTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTables() throws IOException {
    counter = new TripCounter(server.process());
    server.execute(
        "CREATE TABLE wards (id varchar(20) PRIMARY KEY, bed int, seen %s NULL, note json)"
            .formatted(server.either("timestamptz", "timestamp")),
        "CREATE TABLE moves (n SERIAL, id varchar(20), bed int)",
        "CREATE FUNCTION note_move(who text, place int) RETURNS int %s BEGIN INSERT INTO moves (id, bed) VALUES (who, place); RETURN 0; END %s"
            .formatted(server.either("LANGUAGE plpgsql AS $$", ""), server.either("$$", "")));
  }

  @AfterEach
  void closeCounter() throws IOException {
    closeTargets();
    counter.close();
  }

  @ParameterizedTest
  @EnumSource
  void aBatchWithALongChain(Way way) {
    Target target = connectThroughCounter(way);

    assertFewTrips("Plain updates", () -> apply(target, batch(false)));
    assertFewTrips("With new rows, deletions and events", () -> apply(target, batch(true)));
    assertFewTrips("In the order of commits", () -> apply(target, inOrder(batch(true))));
  }

  @ParameterizedTest
  @EnumSource(names = {"READY_MADE", "COLUMNS"})
  void aPageOfValues(Way way) {
    Target target = connectThroughCounter(way);
    apply(target, IntStream.range(0, 1_000).mapToObj(n -> next("w" + n).build()).toList());

    assertFewTrips("A page", () -> assertThat(target.page("", 1_000, true).join()).hasSize(1_000));
  }

  private Target connectThroughCounter(Way way) {
    return closeLater(
        Targets.connect(Server.database(counter.url(), way.options), new Owner(7, 1)));
  }

  /** The first calls also log in and prepare, and some look through the catalogue. */
  private void assertFewTrips(String what, Runnable call) {
    int fewest = Integer.MAX_VALUE;
    for (int tries = 0; tries < 8 && fewest > MAX_TRIPS; tries++) {
      counter.trips();
      call.run();
      fewest = Math.min(fewest, counter.trips());
    }

    assertThat(fewest).as(what).isBetween(1, MAX_TRIPS);
  }

  private static void apply(Target target, List<Write> writes) {
    assertThat(Offers.whole(target, writes)).extracting(Answer::getVerdict).containsOnly(APPLIED);
  }

  /** Every other write is for one and the same entity. */
  private List<Write> batch(boolean isMixed) {
    List<Write> writes = new ArrayList<>();
    for (int n = 0; n < 600; n++) {
      Write.Builder write =
          next(n % 2 == 0 ? "busy" : isMixed && n % 3 == 0 ? "new" + lastToken : "w" + n);
      if (isMixed) {
        write.addEvents(
            QueuedEvent.newBuilder().setType("move").setValue(ByteString.copyFromUtf8("1")));
        if (n % 7 == 0) {
          write.clearValue();
        }
      }
      writes.add(write.build());
    }
    return writes;
  }

  private Write.Builder next(String entity) {
    Long previous = tokens.put(entity, ++lastToken);
    String value =
        json("{'bed':%d,'seen':'2024-05-01T10:00:%02dZ','note':{'by':%1$d}}")
            .formatted(lastToken, lastToken % 60);
    return Write.newBuilder()
        .setEntity(entity)
        .setToken(lastToken)
        .setPrevious(previous == null ? 0 : previous)
        .setValue(ByteString.copyFromUtf8(value));
  }

  private static List<Write> inOrder(List<Write> writes) {
    return writes.stream().map(it -> it.toBuilder().setCommittedUs(it.getToken()).build()).toList();
  }
}
