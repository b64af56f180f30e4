package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Rows as a version from before there were escapes left them: with a token, and no digest. */
@ParameterizedClass
@EnumSource(Server.class)
class EscapeLettersTest extends OnEachServer {
  private record Sample(String type, String literal, String field) {}

  private static final String JSON_ESCAPE = "{\"$json\":\"1\"}";

  EscapeLettersTest(Server server) {
    super(server);
  }

  @Test
  void anUpdateNeverTurnsAnEscapesLettersIntoItsMeaning() {
    List<Sample> samples =
        server.either(
            List.of(
                new Sample("jsonb", "'" + JSON_ESCAPE + "'", JSON_ESCAPE),
                new Sample("json", "'" + JSON_ESCAPE + "'", JSON_ESCAPE)),
            List.of(
                new Sample("json", "'" + JSON_ESCAPE + "'", JSON_ESCAPE),
                new Sample("blob", "'\\\\x6869'", "\"\\\\x6869\""),
                new Sample(
                    "text", "'{\"$bytes\":\"\\\\\\\\x6869\"}'", "{\"$bytes\":\"\\\\x6869\"}")));
    for (Sample sample : samples) {
      server.empty();
      Target target = withEarlierRow(sample);
      List<String> before = server.query("SELECT doc FROM t");
      ByteString part = part(sample.field());

      for (Write.Builder update : List.of(update(part), update(part).setReplaces(part))) {
        Answer answer = offer(target, update.build()).get(0);
        assertThat(answer.getVerdict())
            .as("An escape's letters in %s", sample.type())
            .isEqualTo(Verdict.ROW_CHANGED);
        assertThat(answer.getMessage()).contains("own letters");
      }
      assertThat(server.query("SELECT doc FROM t")).isEqualTo(before);

      ByteString respelled = target.read(List.of("1"), true).join().get(0).getValue();
      assertThat(verdicts(target, update(respelled).build())).containsExactly(Verdict.APPLIED);
      assertThat(server.query("SELECT doc FROM t")).isEqualTo(before);
      assertThat(verdicts(target, update(part).setPrevious(6).setToken(7).build()))
          .as("Once the row has a digest")
          .doesNotContain(Verdict.ROW_CHANGED);
      target.close();
    }
  }

  @Test
  void anEscapeThatMeansWhatTheColumnHoldsPasses() {
    Target target = withEarlierRow(new Sample("json", "'1'", JSON_ESCAPE));

    assertThat(verdicts(target, update(part(JSON_ESCAPE)).build()))
        .containsExactly(Verdict.APPLIED);
  }

  private Target withEarlierRow(Sample sample) {
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, doc %s)".formatted(sample.type()),
        "INSERT INTO t VALUES (1, %s)".formatted(sample.literal()));
    Target target = connect("{columns: {table: t, key_column: id, fields: {doc: doc}}}");
    target.createTables().join();
    server.execute("INSERT INTO fencepost_fence (entity, token) VALUES ('1', 5)");
    return target;
  }

  private static ByteString part(String field) {
    return ByteString.copyFromUtf8("{\"doc\":" + field + "}");
  }

  private static Write.Builder update(ByteString part) {
    return Write.newBuilder().setEntity("1").setPrevious(5).setToken(6).setValue(part);
  }
}
