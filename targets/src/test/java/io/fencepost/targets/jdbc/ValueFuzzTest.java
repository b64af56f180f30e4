package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.BugDetectors;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.HostileValues;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever the coordinator accepts is applied exactly or rejected, as a field for a column of any
 * type, for a statement, or in the ready-made table. It never fails a call, and never makes
 * Fencepost's own code throw.
 */
class ValueFuzzTest {
  /** One of each way in which a field is converted. The fuzzer tries the other types too. */
  private static final String TYPICAL =
      "int(eger)?|numeric|decimal.65.*|money|real|float|double( precision)?|bit.8.|year|text|blob"
          + "|bytea|date|time|datetime|timestamptz|timestamp NULL|interval|uuid|jsonb?|xml|point"
          + "|tsvector|hstore|ltree|cube|isbn|numrange|integer..|stay|enum.*binary|.*latin1";

  private static final List<Sink> SINKS = new ArrayList<>();

  private enum Kind {
    COLUMN("{columns: {table: %s, key_column: id, fields: {v: v}}}"),
    STATEMENT(
        "{statements: {write: 'SELECT 1', restore: 'INSERT INTO %s VALUES (:token, :value.v)'}, fence_table: f%<s}"),
    READY_MADE("{fence_table: f%s}");

    final String options;

    Kind(String options) {
      this.options = options;
    }
  }

  /** A column of some type, a statement that puts the field into one of text, or the whole part. */
  private record Sink(Server server, String url, String table, String type, Kind kind) {
    Target connect() {
      return Server.connect(url, kind.options.formatted(table));
    }

    @Override
    public String toString() {
      return server + " " + (kind == Kind.COLUMN ? type : kind);
    }
  }

  private static final Map<Sink, Target> OPEN = new HashMap<>();
  private static long token;

  @BeforeAll
  static void listSinks() throws IOException, SQLException {
    for (Server server : Server.values()) {
      server.empty();
      String url = TypeSamples.prepare(server);
      for (TypeSamples samples : TypeSamples.of(server)) {
        SINKS.add(new Sink(server, url, "t" + SINKS.size(), samples.type(), Kind.COLUMN));
      }
      for (Kind kind : List.of(Kind.STATEMENT, Kind.READY_MADE)) {
        SINKS.add(
            new Sink(server, url, "t" + SINKS.size(), server.either("text", "longtext"), kind));
      }
    }
  }

  @AfterAll
  static void close() {
    OPEN.values().forEach(Target::close);
    OPEN.clear();
    SINKS.clear();
  }

  static Stream<Sink> typical() {
    return SINKS.stream()
        .filter(sink -> sink.kind() != Kind.COLUMN || sink.type().matches(TYPICAL));
  }

  /** The first byte picks the sink. The rest is the field, or else a string to be its value. */
  static Stream<byte[]> seeds() {
    return Stream.of(
            "\0[1.5e3,{\"a\":null}]", "\23" + "2027-01-04T10:30:00.5+01:00", "\5\\xff", "\77(1,a)")
        .map(seed -> seed.getBytes(UTF_8));
  }

  @ParameterizedTest
  @MethodSource("typical")
  void hostileValues(Sink sink) {
    HostileValues.ALL.forEach(value -> offer(sink, value));
    requireNonNull(OPEN.remove(sink)).close();
  }

  @MethodSource("seeds")
  @FuzzTest
  void anyValue(byte[] input) {
    // The fuzzer would take a connection to the database for a finding.
    BugDetectors.allowNetworkConnections((host, port) -> host.matches("localhost|127.0.0.1"));
    if (input.length > 0) {
      ByteString rest = ByteString.copyFrom(input).substring(1);
      String text = rest.toStringUtf8();
      offer(
          SINKS.get(Byte.toUnsignedInt(input[0]) % SINKS.size()),
          Json.isValid(rest) ? text : TextNode.valueOf(text).toString());
    }
  }

  private static void offer(Sink sink, String field) {
    Write write = of(Write.Kind.RESTORE, write("1", ++token, 0, "{\"v\":" + field + "}"));
    if (!Json.isValid(write.getValue())) {
      return;
    }
    Target target = OPEN.computeIfAbsent(sink, ValueFuzzTest::open);
    String what = sink + " given " + field.substring(0, Math.min(60, field.length()));
    var call = target.apply(List.of(write));
    assertThat(call.handle((answers, failure) -> failure).join()).as(what).isNull();
    Answer answer = call.join().get(0);
    assertThat(answer.getVerdict()).as("%s: %s", what, answer.getMessage()).isIn(APPLIED, REJECTED);
    assertThat(answer.getMessage()).as(what).doesNotContain("java.lang.");
    HeldRow row = target.read(List.of("1"), true).join().get(0);
    assertThat(row.getToken() == token).as(what).isEqualTo(answer.getVerdict() == APPLIED);
    if (answer.getVerdict() == APPLIED && sink.kind() == Kind.STATEMENT) {
      assertThat(sink.server().query("SELECT v FROM " + sink.table() + " WHERE id = ?", token))
          .as(what)
          .containsExactly(boundFor(sink, field));
    } else if (answer.getVerdict() == APPLIED) {
      assertThat(target.matches(write.getValue(), row.getValue())).as(what).isTrue();
    }
  }

  /** A string without its quotes, and anything else as JSON. MariaDB has only numbers for truth. */
  private static String boundFor(Sink sink, String field) {
    try {
      var value = Json.parse(ByteString.copyFromUtf8("{\"v\":" + field + "}")).get("v");
      if (value.isBoolean() && sink.server() == Server.MARIADB) {
        return value.asBoolean() ? "1" : "0";
      }
      return value.isNull() ? "" : value.isTextual() ? value.asText() : value.toString();
    } catch (IOException impossible) {
      throw new AssertionError(impossible);
    }
  }

  private static Target open(Sink sink) {
    sink.server()
        .execute(
            "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, v %s)"
                .formatted(sink.table(), sink.type()));
    return sink.connect();
  }
}
