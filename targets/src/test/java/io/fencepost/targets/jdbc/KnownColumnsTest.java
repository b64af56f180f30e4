package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.mariadb.MariaDbColumn;
import io.fencepost.targets.jdbc.values.Fields;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A part is refused before it is saved only if its delivery would be rejected. */
@ParameterizedClass
@EnumSource(Server.class)
class KnownColumnsTest extends OnEachServer {
  private static final String MAPPING =
      "{columns: {table: t, key_column: id, fields: {c: '/body/v'}}}";
  private static final List<String> FIELDS =
      List.of(
          json("""
              null 0 -0.0 0e99 1 -1 2 1.0 127 128 255 256 -129 32768 2147483648 9223372036854775807 18446744073709551615 \
              80.2 80.20 80.25 8.02e1 9999.9 10000 1200 0.1 0.100000001 0.123456789 0.12345678901234567890 3.4028235e38 1e39 1e-50 1e400 \
              true false 'true' '80.2' '80,2' '+5' 'NaN' '-Infinity' '' 'abc' 'abcd' '\\ud83d\\ude00\\ud83d\\ude00\\u00e9' [1] [1,2] {'$bytes':'\\\\x81'} \
              '2027-01-31' '2027-02-30' '2027-13-01' '31.01.2027' '0000-00-00' 'infinity' '2027-01-31T00:00' '2027-01-31T10:30:00' \
              '2027-01-31T10:30:00.50' '2027-01-31T10:30:00.1234567' '2027-01-31T10:30:00Z' '2027-01-31T10:30:00.25+01:00' '10:30' \
              '123E4567-e89b-12d3-a456-426614174000' '123e4567e89b12d3a456426614174000'""")
              .split(" ", -1));

  KnownColumnsTest(Server server) {
    super(server);
  }

  @Test
  void nothingIsRefusedThatTheServerWouldKeep() {
    String types =
        server.either(
            "boolean;smallint;integer;bigint;numeric;numeric(5,1);numeric(2,-2);dose;real;double precision;varchar(3);char(3);text NOT NULL;date;timestamp;timestamp(1);timestamptz(2);uuid",
            "boolean;tinyint unsigned;smallint;mediumint;int zerofill;bigint unsigned;decimal(5,1);decimal(5,1) unsigned;float;double;varchar(3);char(3) CHARACTER SET cp1251;text NOT NULL;date;datetime;datetime(1);timestamp(2) NULL;uuid");
    for (String type : types.split(";", -1)) {
      server.empty();
      server.execute(
          server.either("CREATE DOMAIN dose AS numeric(5,1)", "DO 0"),
          "CREATE TABLE t (id int PRIMARY KEY, c %s)".formatted(type));
      try (Target target = server.connect(MAPPING)) {
        List<Write> refused =
            IntStream.range(0, FIELDS.size())
                .mapToObj(
                    i -> withPart(Integer.toString(i), 1, 0, part(FIELDS.get(i)).toStringUtf8()))
                .filter(write -> objectionOf(target, write.getValue()).isPresent())
                .toList();

        assertThat(refused).as(type).isNotEmpty();
        List<Answer> answers = offer(target, refused.toArray(Write[]::new));
        for (int i = 0; i < refused.size(); i++) {
          assertThat(answers.get(i).getVerdict())
              .as("%s in %s", refused.get(i).getValue().toStringUtf8(), type)
              .isNotEqualTo(APPLIED);
        }
      }
    }
  }

  @Test
  void aRefusalNamesFieldColumnAndLimitAndFollowsAnAlteredColumn() {
    server.execute("CREATE TABLE t (id int PRIMARY KEY, c decimal(5,1))");
    Target target = connect(MAPPING);
    assertThat(target.objectionTo(part("80.25"))).as("Before the columns are known").isEmpty();

    assertThat(objectionOf(target, part("80.25")).orElseThrow())
        .contains(
            "'/body/v'",
            server.either("\"c\"", "`c`"),
            "(5,1)",
            "-9999.9 to 9999.9, in steps of 0.1")
        .doesNotContain("80.25");
    assertThat(objectionOf(target, part("80.20"))).isEmpty();
    assertThat(objectionOf(target, ByteString.EMPTY)).isEmpty();

    server.execute(
        server.either(
            "ALTER TABLE t ALTER c TYPE decimal(6,2)", "ALTER TABLE t MODIFY c decimal(6,2)"));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> objectionOf(target, part("80.255")).orElse("").contains("(6,2)"));
    assertThat(objectionOf(target, part("80.25"))).isEmpty();
  }

  @Test
  void whatIsKnownLapsesAndSparesAColumnThatIsBeingAdopted() {
    AtomicLong nanos = new AtomicLong();
    List<MariaDbColumn> columns =
        List.of(new MariaDbColumn("c", "int(11)", "", true, MariaDbColumn.Encoding.DECIMAL));
    KnownColumns known = new KnownColumns(List.of(Fields.pointer("/body/v")), Set.of(), nanos::get);
    KnownColumns adopting =
        new KnownColumns(List.of(Fields.pointer("/body/v")), Set.of("c"), nanos::get);
    known.note(0, columns);
    adopting.note(0, columns);

    assertThat(known.objectionTo(part("null"))).isPresent();
    assertThat(adopting.objectionTo(part("null"))).isEmpty();
    nanos.set(KnownColumns.TRUSTED_NANOS);
    assertThat(known.objectionTo(part("null"))).isEmpty();
  }

  private static Optional<String> objectionOf(Target target, ByteString part) {
    target.learnColumns().join();
    return target.objectionTo(part);
  }

  private static ByteString part(String field) {
    return ByteString.copyFromUtf8("{\"body\":{\"v\":" + field + "}}");
  }
}
