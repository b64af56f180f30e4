package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.lockAfter;
import static io.fencepost.core.Requests.part;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.TextFormat.ParseException;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow.Since;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lock that waits for a database goes by the row wherever a token cannot vouch for that. */
class AwaitedRowTest {
  private static final String MAPPED = "columns { table: 't' fields { key: 'a' value: 'a' } }";

  private final LoneShard shard = new LoneShard(Map.of());
  private long listVersion;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          columns { table: 't' fields [{ key: 'a' value: 'a' }, { key: 'b' value: 'b' }] } | false
          columns { table: 't' fields { key: 'a' value: 'b' } }                            | false
          columns { table: 'u' fields { key: 'a' value: 'a' } }                            | false
          statements { write: 'CALL put(:value)' }                                         | false
          columns { table: 't' }                                                           | true
          columns { table: 't' fields { key: 'a' value: 'a' } } user: 'other'              | true
          """)
  void aTokenFromBeforeAChangeOfMappingIsEnoughOnlyIfNothingIsToBeFilled(
      String options, boolean isEnough) throws ParseException {
    shard.showAppliedTokens();
    describeAs(MAPPED);
    write("1");
    shard.showValue("0");
    describeAs(options);
    shard.restartWithFoundingList();

    assertThat(isGranted()).isEqualTo(isEnough);
    shard.showValue("1");
    assertThat(isGranted()).as("After a resync").isTrue();
    write("2");
    assertThat(isGranted()).as("After an update").isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {MAPPED, "statements { write: 'CALL put(:value)' read: 'SELECT 1' }"})
  void aTokenIsNotEnoughForARowThatWentBackWithoutIt(String options) throws ParseException {
    shard.showAppliedTokens();
    describeAs(options);
    shard.restartWithFoundingList();
    write("2");
    shard.showValue("1");
    shard.showSince(Since.CHANGED);
    if (!options.equals(MAPPED)) {
      assertThat(isGranted()).as("Over what the statements have made of the part").isTrue();
      shard.showValue("");
      assertThat(isGranted()).as("Over a part that has left no row").isTrue();
      shard.showValue("1");
      shard.showUnlikeReadBack();
    }
    assertThat(isGranted()).as("Over an older row").isFalse();

    shard.showSince(Since.UNCHANGED);
    assertThat(isGranted()).as("Over what the columns have made of the part").isTrue();
    shard.showValue("2");
    shard.showSince(Since.CHANGED);
    assertThat(isGranted()).as("Over a row that holds the part, whoever wrote it").isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void rowsThatAreTooLargeForOneReadAreReadInSeveral(int fitting) throws ParseException {
    List<String> entities = IntStream.range(0, 12).mapToObj(n -> "patient/" + n).toList();
    shard.showAppliedTokens();
    describeAs(MAPPED);
    for (String entity : entities) {
      long token = shard.ask(lock(entity)).getGranted().getToken();
      shard.ask(commit(token, part("records", "1")).setEntity(entity));
    }
    shard.pass(Duration.ofSeconds(5));
    describeAs("statements { write: 'CALL put(:value)' }");
    shard.restartWithFoundingList();
    shard.showValue("1");
    shard.refuseReadsOfMoreThan(fitting);

    long last =
        shard.send(
            entities.stream()
                .map(it -> lockAfter("records").setEntity(it))
                .toArray(Request.Builder[]::new));
    shard.pass(Duration.ofSeconds(5));

    assertThat(LongStream.rangeClosed(last - entities.size() + 1, last))
        .allMatch(id -> shard.answerTo(id).hasGranted());
  }

  private void describeAs(String options) throws ParseException {
    JdbcOptions jdbc = TextFormat.parse(options, JdbcOptions.class);
    shard.relist(++listVersion, Database.newBuilder().setId(1).setName("records").setJdbc(jdbc));
  }

  private void write(String value) {
    shard.ask(commit(shard.ask(lock(PATIENT)).getGranted().getToken(), part("records", value)));
    shard.pass(Duration.ofSeconds(5));
  }

  private boolean isGranted() {
    Request.Builder lock = lock(PATIENT);
    lock.getLockBuilder().addWaitFor("records").setWaitMs(500).setLeaseMs(500);
    long sent = shard.send(lock);
    shard.pass(Duration.ofSeconds(3));
    return shard.answerTo(sent).hasGranted();
  }
}
