package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each schema hands a value from one step of an update to a later one, through the session. No two
 * patients meet in a row, and the options say so. A batch must leave what its updates leave singly.
 */
@Timeout(120)
class SessionValuesTest {
  private static final int PATIENTS = 6;

  /** An ordered batch needs so many to go in lanes. */
  private static final int UPDATES = 64;

  /** What keeps the value. */
  enum Carrier {
    SEQUENCE,
    /** A local setting on PostgreSQL, and a user variable on MariaDB. */
    VARIABLE,
    TEMPORARY_TABLE
  }

  /** The step that puts it there. */
  enum Giver {
    DEFAULT,
    BEFORE_TRIGGER,
    AFTER_TRIGGER,
    EVENT
  }

  /** The step that records it. */
  enum Taker {
    AFTER_TRIGGER,
    STATEMENT_TRIGGER,
    CHILDS_DEFAULT,
    EVENT,
    EVENTS_DEFAULT
  }

  record Schema(Server server, Carrier carrier, Giver giver, Taker taker) {
    boolean isPossible() {
      boolean isInOrder =
          switch (giver) {
            case DEFAULT, BEFORE_TRIGGER -> true;
            case AFTER_TRIGGER -> taker != Taker.AFTER_TRIGGER;
            case EVENT -> taker == Taker.EVENT || taker == Taker.EVENTS_DEFAULT;
          };
      // MariaDB's defaults call no stored function.
      boolean hasDefault =
          giver == Giver.DEFAULT || taker == Taker.CHILDS_DEFAULT || taker == Taker.EVENTS_DEFAULT;
      return isInOrder
          && (server == Server.POSTGRES
              || (taker != Taker.STATEMENT_TRIGGER
                  && (!hasDefault || carrier == Carrier.SEQUENCE)));
    }

    /** The value is a number that is drawn for the purpose. */
    private List<String> functions() {
      String give =
          switch (carrier) {
            case SEQUENCE -> "";
            case VARIABLE ->
                server.either("PERFORM set_config('ward.n', n::text, true);", "SET @n = n;");
            case TEMPORARY_TABLE ->
                "CREATE TEMPORARY TABLE IF NOT EXISTS kept (v bigint); INSERT INTO kept VALUES (n);";
          };
      String take =
          switch (carrier) {
            case SEQUENCE -> server.either("currval('numbers')", "LASTVAL(numbers)");
            case VARIABLE -> server.either("current_setting('ward.n')::bigint", "@n");
            case TEMPORARY_TABLE -> "(SELECT max(v) FROM kept)";
          };
      String function =
          server.either(
              "CREATE FUNCTION %s() RETURNS bigint LANGUAGE plpgsql AS $$ %s $$",
              "CREATE FUNCTION %s() RETURNS bigint %s");
      String drawing =
          server.either(
              "DECLARE n bigint = nextval('numbers'); BEGIN",
              "BEGIN DECLARE n bigint DEFAULT NEXTVAL(numbers);");
      return List.of(
          function.formatted("give", drawing + " " + give + " RETURN n; END"),
          function.formatted("take", "BEGIN RETURN " + take + "; END"));
    }

    private List<String> trigger(String name, String time, String each, String statement) {
      return server == Server.POSTGRES
          ? List.of(
              "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
                  .formatted(name, statement),
              "CREATE TRIGGER %1$s %2$s INSERT ON stays FOR EACH %3$s EXECUTE FUNCTION %1$s()"
                  .formatted(name, time, each))
          : List.of(
              "CREATE TRIGGER %s %s INSERT ON stays FOR EACH ROW %s"
                  .formatted(name, time, statement));
    }

    Target open(String declaration) {
      String drawn = server.either("give()", "NEXTVAL(numbers)");
      String last = " DEFAULT (%s)".formatted(server.either("take()", "LASTVAL(numbers)"));
      List<String> sql = new ArrayList<>(List.of("CREATE SEQUENCE numbers"));
      sql.addAll(functions());
      sql.add(
          "CREATE TABLE stays (id varchar(9) PRIMARY KEY, dose int, n bigint%s)"
              .formatted(giver == Giver.DEFAULT ? " DEFAULT (" + drawn + ")" : ""));
      sql.add("CREATE TABLE given (id varchar(9), n bigint)");
      sql.add(
          "CREATE TABLE taken (id varchar(9), k varchar(9), v int, n bigint%s, UNIQUE (id, k))"
              .formatted(
                  taker == Taker.CHILDS_DEFAULT || taker == Taker.EVENTS_DEFAULT ? last : ""));
      if (giver == Giver.BEFORE_TRIGGER || giver == Giver.AFTER_TRIGGER) {
        String time = giver == Giver.BEFORE_TRIGGER ? "BEFORE" : "AFTER";
        sql.addAll(trigger("giving", time, "ROW", "INSERT INTO given VALUES (NEW.id, give())"));
      }
      if (taker == Taker.AFTER_TRIGGER) {
        sql.addAll(
            trigger("taking", "AFTER", "ROW", "INSERT INTO taken (id, n) VALUES (NEW.id, take())"));
      } else if (taker == Taker.STATEMENT_TRIGGER) {
        sql.addAll(
            trigger("taking", "AFTER", "STATEMENT", "INSERT INTO taken (n) VALUES (take())"));
      }
      server.empty();
      server.execute(sql.toArray(String[]::new));
      return server.connect(
          """
          {%s, trusted_code: [give, take], events: {
            give: 'INSERT INTO given VALUES (:entity, give())', take: 'INSERT INTO taken %s'},
           columns: {table: stays, key_column: id, fields: {dose: dose} %s}}"""
              .formatted(
                  declaration,
                  taker == Taker.EVENT
                      ? "(id, n) VALUES (:entity, take())"
                      : "(id) VALUES (:entity)",
                  taker == Taker.CHILDS_DEFAULT
                      ? ", children: {list: {table: taken, parent_column: id, key_column: k, fields: {v: v}}}"
                      : ""));
    }

    /** Each patient is admitted, which hands the value on, and gets other doses later. */
    List<Write> history(boolean inOrder) {
      List<Write> writes = new ArrayList<>();
      for (int token = 1; token <= (inOrder ? UPDATES : 2 * PATIENTS); token++) {
        boolean isFirst = token <= PATIENTS;
        String part = "{\"dose\":%d,\"list\":[{\"k\":\"a\",\"v\":1}]}".formatted(token);
        Write.Builder write =
            Write.newBuilder()
                .setEntity("p" + token % PATIENTS)
                .setToken(token)
                .setPrevious(isFirst ? 0 : token - PATIENTS)
                .setFirst(isFirst)
                .setCommittedUs(inOrder ? token : 0)
                .setValue(ByteString.copyFromUtf8(part));
        if (isFirst && giver == Giver.EVENT) {
          write.addEvents(event("give"));
        }
        if (isFirst && (taker == Taker.EVENT || taker == Taker.EVENTS_DEFAULT)) {
          write.addEvents(event("take"));
        }
        writes.add(write.build());
      }
      return writes;
    }

    /** The numbers themselves depend on the order, so it gives whose number each taker got. */
    List<String> contents() {
      return server.query(
          """
          SELECT CONCAT(COALESCE(taken.id, 'someone'), ' got the number of ', own.id)
          FROM taken JOIN (SELECT id, n FROM given UNION ALL SELECT id, n FROM stays) own
            ON own.n = taken.n ORDER BY 1""");
    }
  }

  static Stream<Schema> schemas() {
    List<Schema> all = new ArrayList<>();
    for (Server server : Server.values()) {
      for (Carrier carrier : Carrier.values()) {
        for (Giver giver : Giver.values()) {
          for (Taker taker : Taker.values()) {
            all.add(new Schema(server, carrier, giver, taker));
          }
        }
      }
    }
    return all.stream().filter(Schema::isPossible);
  }

  @ParameterizedTest
  @MethodSource("schemas")
  void noUpdateGetsAnothersValue(Schema schema) {
    List<String> singly = deliver(schema, "independent_entities: true", false, 1);
    assertThat(singly).hasSize(PATIENTS);

    assertThat(deliver(schema, "independent_entities: true", false, UPDATES)).isEqualTo(singly);
    String exception =
        new Random(schema.toString().hashCode()).nextBoolean()
            ? "tying_fields: [bed]"
            : "tied_events: [give]";
    assertThat(deliver(schema, exception, true, UPDATES)).as(exception).isEqualTo(singly);
  }

  private static List<String> deliver(
      Schema schema, String declaration, boolean inOrder, int atOnce) {
    List<Write> history = schema.history(inOrder);
    try (Target target = schema.open(declaration)) {
      for (int done = 0; done < history.size(); ) {
        List<Write> batch = history.subList(done, Math.min(history.size(), done + atOnce));
        List<Answer> answers = new Offers().deliver(target, batch).join();
        assertThat(answers).extracting(Answer::getVerdict).isSubsetOf(APPLIED, STALE);
        done += answers.size();
      }
    }
    return schema.contents();
  }

  private static QueuedEvent event(String type) {
    return QueuedEvent.newBuilder().setType(type).setValue(ByteString.copyFromUtf8("{}")).build();
  }
}
