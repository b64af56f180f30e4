package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Splitter;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A column keeps what an application gives it, or the update is rejected. */
@ParameterizedClass
@EnumSource(Server.class)
class ExactValuesTest extends OnEachServer {
  private static final String MAPPING = "{columns: {table: t, key_column: id, fields: {v: v}}}";

  /** A type, then other spellings of values that it holds, and then values that it would alter. */
  private static final String ON_BOTH =
      """
      int | -0; "7" | 1.5; 0.1; 1e-400; 2147483648; "7x"; ""
      decimal(5,2) | 61.5; "61.50"; 6.15e1; -0.0 | 61.555; 0.001; 1000
      varchar(3) | 1.0; 1e3; [1]; "" | "abc "; "abcd"
      char(3) | "a"; 123 | "a "
      float4 | 0.1; 0.100000001; 0.10000000149011612; 16777216; "1.5" | 0.123456789; 16777217; 1e-50; 1e39
      float8 | -0.0; 0.10000000000000001; 1.9999999999999998E23; 2e23 | 9007199254740993; 1e-400; 1e400
      date | "2027-01-04T00:00:00" | "2027-01-04T10:30:00"; "20270104"; 20270104; "today"
      time(0) | "10:30"; "10:30:00.000" | "10:30:00.4"; "10:30:00+01:00"; 1030
      uuid | "123E4567-E89B-12D3-A456-426614174000" | "123"
      json | {"b":1.0,"a":1e3}; {"$json":"[ 1 ]"} | {"a":1,"a":2}; {"$json":"["}
      """;

  private static final String ON_POSTGRES =
      """
      boolean | true; 1; "false" | "yes"; 2
      money | 12.5 | 12.505; "$12.50"
      timestamp(3) | "2027-01-04 10:30"; "2027-01-04" | "2027-01-04T10:30:00Z"; "2027-01-04T10:30:00.0004"; "now"
      timestamptz | "2026-10-25T02:30:00+02:00"; "2026-10-25T01:30Z" | "2026-10-25T02:30:00"; "2027-01-04T10:30:00.123456789Z"
      interval | "01:30:00" | "90 minutes"; 90
      varchar(3) | "t" | true
      bytea | "\\\\xFF00" | "text"
      name | "n" | "nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn"
      jsonb | {"b":1e3,"a":1e2000} | {"$json":"{\\"a\\":1,\\"a\\":2}"}; [1e99999,1e99999]
      numeric(3,1)[] | [1,"2.5",null]; [[1],[2]]; [] | [1.25]; [[]]; [[1],2]
      timestamptz[] | ["2026-10-25T02:30:00+05:30"] | ["2026-10-25T02:30:00"]
      stay | {"bed":1}; {"since":"2026-10-25T02:30+05"} | {"bed":1,"floor":2}; {"bed":1.5}
      """;

  private static final String ON_MARIADB =
      """
      boolean | true; 2 | "yes"; 0.5
      bit(8) | 49; "49"; 1.0; true | 256; -1; 1.5; "a"
      year | 0; 2027; "2027" | 69; 27; 2027.5
      datetime(3) | "2027-01-04 10:30"; "2027-01-04" | "2027-01-04T10:30:00Z"; "2027-01-04T10:30:00.0004"
      timestamp NULL | "2026-10-25T01:30:00Z"; "2026-10-25T02:30:00+02:00"; "2026-07-01 12:00"; "2026-01-01T12:00" | "2026-03-29T02:30:00"; "2040-01-01T00:00:00Z"; "2026-07-01T12:00:00.5Z"
      timestamp NOT NULL DEFAULT CURRENT_TIMESTAMP | "2026-07-01T12:00Z" | null
      int AUTO_INCREMENT UNIQUE | 0; 7 | null
      float(5,2) | 0.1 | 0.125
      enum('a','b') | "a" | "A"; "a "; 1; "2"; ""
      set('a','b') | "a,b"; "" | "b,a"; "a,a"; 3
      binary(2) | "\\\\xFF00"; "ab" | "\\\\xff"; "a"
      blob | "é"; ""; {"a":[1]}; 5; 1.50; true | "\\\\xf"; "\\ufffdPNG"; "\\ud800"
      char(1) | true; false | "true"
      text CHARACTER SET latin1 | "é" | "😀"; {"$bytes":"\\\\x41"}
      """;

  /** A type, what a row holds, the earlier spellings that mean it, and some that may not. */
  private static final String ADOPTED_AS_JSON =
      """
      jsonb[] | ARRAY['{"a":[1.50,null],"b":"},\\"x"}'::jsonb, NULL] | [{"b":"},\\"x","a":[1.5,null]},null] | [{"b":"},\\"x","a":[1.6,null]},null]; [{"b":"},\\"x","a":[1.5,null]}]
      jsonb[] | ARRAY['1'::jsonb, '"2"', 'true', '"NULL"'] | [1,"2",true,"NULL"] | ["1","2",true,"NULL"]; [1,2,true,"NULL"]; [1,"2",true,null]; [1,"2",true,"NULL",null]
      jsonb[] | ARRAY[ARRAY['1'::jsonb], ARRAY['2'::jsonb]] | [[1],[2]] | [1,2]; [[1,2]]; [[1]]
      jsonb[] | '{}' | [] | [[]]; [null]
      jsonb[] | ARRAY['null'::jsonb] |  | [null]; ["null"]; [{"$json":"null"}]
      jsonb[] | ARRAY['[1]'::jsonb] |  | [[1]]; [1]
      jsonb[] | '[0:0]={1}' |  | [1]; ["[0:0]=",[1]]
      json[] | ARRAY['{ "a" : 1 }'::json] | [{"a":1}] | [{"a":2}]; {"a":1}
      json[] | ARRAY['{"a":1,"a":2}'::json] |  | [{"a":2}]
      hstore | 'a=>1, b=>NULL, c=>"NULL"' | {"c":"NULL","b":null,"a":"1"} | {"a":1,"b":null,"c":"NULL"}; {"a":"1","c":"NULL"}; {"a":"1","b":null,"c":null}
      hstore | hstore('"=>', '", \\ $1') | {"\\"=>":"\\", \\\\ $1"} | {}
      hstore | '' | {} | {"a":null}; []
      hstore[] | ARRAY['a=>1'::hstore, NULL] | [{"a":"1"},null] | [{"a":"2"},null]; [{"a":"1"}]
      dosing | ROW(ARRAY[1, 2], NULL, NULL, NULL, NULL) | {"doses":[1,2],"note":null,"at":null,"ok":null,"more":null} | {"doses":[1,3]}; {"doses":[1]}; {"doses":[1,2],"note":""}; {"doses":[1,2],"x":1}; {}
      dosing | ROW('{}', 'a,"b" \\(', '2020-02-02 10:00', false, '[{"a":"x,y"}]') | {"doses":[],"note":"a,\\"b\\" \\\\(","at":"2020-02-02T10:00:00","ok":false,"more":[{"a":"x,y"}]} | {"doses":[]}
      dosing | ROW(NULL, '', NULL, true, NULL) | {"note":"","ok":true} | {"ok":true}; {"note":"","ok":false}
      dosing | ROW('[0:0]={1}', NULL, NULL, NULL, NULL) |  | {"doses":[1]}
      dosing[] | ARRAY[ROW(ARRAY[1, 2], 'NULL', NULL, NULL, '{"a":1}')::dosing] | [{"doses":[1,2],"note":"NULL","more":{"a":1}}] | [{"doses":[1,2],"more":{"a":1}}]; [null]
      """;

  ExactValuesTest(Server server) {
    super(server);
  }

  @Test
  void anotherSpellingIsAppliedAndAnotherValueIsRejected() throws SQLException {
    Target target = connect(TypeSamples.prepare(server), MAPPING);
    SoftAssertions softly = new SoftAssertions();
    int key = 0;
    for (String line : (ON_BOTH + server.either(ON_POSTGRES, ON_MARIADB)).lines().toList()) {
      List<String> words = Splitter.on(" | ").splitToList(line);
      createTable("v " + words.get(0));
      for (int list = 1; list <= 2; list++) {
        Verdict expected = list == 1 ? APPLIED : REJECTED;
        for (String value : Splitter.on("; ").split(words.get(list))) {
          Write write = write(Integer.toString(++key), 1, 0, "{\"v\":" + value + "}");
          softly
              .assertThat(offer(target, write))
              .as("%s into %s", value, words.get(0))
              .allMatch(answer -> answer.getVerdict() == expected);
          softly
              .assertThat(target.matches(write.getValue(), read(target, key).getValue()))
              .as("%s is in step with %s", value, words.get(0))
              .isEqualTo(list == 1);
        }
      }
    }
    softly.assertAll();
  }

  @Test
  void aFieldThatAnEarlierVersionAdoptedAsTextMayStayAsItIs() {
    createTable("n int, v " + server.either("money", "blob"));
    server.execute("INSERT INTO t VALUES (1, 0, %s)".formatted(server.either("-1234.5", "'hi'")));
    Target target = connect("{columns: {table: t, key_column: id, fields: {n: n, v: v}}}");
    String part = json("{'n':%d,'v':'%s'}");
    Write same = write("1", 1, 0, part.formatted(1, server.either("-$1,234.50", "hi")));
    Write other = write("1", 2, 1, part.formatted(2, server.either("$1,234.50", "H\ufffd")));

    assertThat(verdicts(target, same, other))
        .as("Verdicts for the earlier spelling")
        .containsExactly(APPLIED, REJECTED);
    HeldRow row = read(target, 1);
    assertThat(row.getValue().toStringUtf8()).containsAnyOf("-1234.5", "x6869");
    assertThat(target.matches(same.getValue(), row.getValue())).isTrue();
    assertThat(target.matches(other.getValue(), row.getValue())).isFalse();
  }

  @Test
  void aTruthValueInTextKeepsTheSpellingThatItHas() {
    if (server == Server.MARIADB) {
      createTable("n int, v varchar(9)");
      server.execute("INSERT INTO t VALUES (1, 0, '1'), (2, 0, 'true'), (3, 0, '0')");
      Target target = connect("{columns: {table: t, key_column: id, fields: {n: n, v: v}}}");

      for (String key : List.of("1", "2", "3")) {
        assertThat(verdicts(target, write(key, 1, 0, json("{'n':1,'v':true}"))))
            .containsExactly(APPLIED);
      }

      assertThat(server.query("SELECT v FROM t ORDER BY id"))
          .as("The flags")
          .containsExactly("1", "true", "1");
    }
  }

  @Test
  void aFieldThatAnEarlierVersionAdoptedAsJsonPassesOnlyIfItCanMeanNothingElse()
      throws SQLException {
    if (server == Server.POSTGRES) {
      Target target = connect(TypeSamples.prepare(server), MAPPING);
      SoftAssertions softly = new SoftAssertions();
      int key = 0;
      server.execute(
          "CREATE TYPE dosing AS (doses int[], note text, at timestamp, ok bool, more jsonb)");
      for (String line : ADOPTED_AS_JSON.lines().toList()) {
        List<String> words = Splitter.on(" | ").splitToList(line);
        createTable("v " + words.get(0));
        for (int list = 2; list <= 3; list++) {
          for (String value : Splitter.on("; ").omitEmptyStrings().split(words.get(list))) {
            server.execute("INSERT INTO t VALUES (%d, %s)".formatted(++key, words.get(1)));
            HeldRow before = read(target, key);
            Write write = write(Integer.toString(key), 1, 0, "{\"v\":" + value + "}");
            softly
                .assertThat(verdicts(target, write))
                .as("The earlier spelling %s for %s", value, words.get(1))
                .containsExactly(list == 2 ? APPLIED : REJECTED);
            softly.assertThat(read(target, key).getValue()).isEqualTo(before.getValue());
            softly
                .assertThat(target.matches(write.getValue(), before.getValue()))
                .as("%s is in step with %s", value, words.get(1))
                .isEqualTo(list == 2);
          }
        }
      }
      softly.assertAll();
    }
  }

  @Test
  void moneyOfAnotherLocalePassesOnlyAsThatLocalePrintsIt() throws RejectedValue {
    ValueForm euros =
        new ValueForm.Money("10.000.000.000.000.000,00 €", "-10.000.000.000.000.000,00 €");
    Map<String, String> printed =
        Map.of(
            "0.00", "0,00 €",
            "-0.05", "-0,05 €",
            "123.40", "123,40 €",
            "1234.00", "1.234,00 €",
            "12.34", "12,34 €",
            "-12.34", "-12,34 €",
            "92233720368547758.07", "92.233.720.368.547.758,07 €");
    for (String amount : printed.keySet()) {
      JsonNode held = Fields.parse(amount);
      assertThat(printed.values().stream().filter(it -> euros.same(TextNode.valueOf(it), held)))
          .as("The earlier spellings of %s", amount)
          .containsExactly(printed.get(amount));
    }
    assertThat(euros.same(TextNode.valueOf("12,34 £"), Fields.parse("12.34"))).isFalse();
  }

  @Test
  void aRowThatNoPartCouldLeaveIsUnfitAndNeverInStep() {
    createTable("v int, whole text");
    server.execute(
        "INSERT INTO t VALUES (1, 7, ''), (2, 7, NULL), (3, NULL, NULL), (4, 8, ''), (5, 7, '')",
        "UPDATE t SET whole = '{\"v\":7}' WHERE id IN (1, 4)");
    Target target = connect("{columns: {table: t, key_column: id, fields: {v: v, whole: ''}}}");
    assertThat(read(target, 1).getValue().toStringUtf8()).isEqualTo("{\"v\":7}");
    for (int id = 2; id <= 5; id++) {
      HeldRow row = read(target, id);
      assertThat(row.getUnfit()).as("row %s", id).isNotEmpty();
      assertThat(Json.isValid(row.getValue())).isFalse();
      assertThat(target.matches(read(target, 1).getValue(), row.getValue())).isFalse();
    }
  }

  /** MariaDB's functions give NULL for what is larger than a packet. */
  @Test
  void aValueThatIsFarTooLargeIsUnfitAndNotNull() {
    for (String type : server.either(List.of("text", "bytea"), List.of("longtext", "longblob"))) {
      createTable("v " + type);
      server.execute(
          "INSERT INTO t VALUES (1, %s)"
              .formatted(server.either("repeat('a', 9000000)::" + type, "repeat('a', 16777216)")));
      assertThat(read(connect(MAPPING), 1).getUnfit()).contains("over 1 MiB");
    }
  }

  @Test
  void writingAMomentLeavesTheDepartmentsClockAlone() {
    if (server == Server.MARIADB) {
      createTable("v timestamp NULL, written datetime DEFAULT NOW()");
      Target target =
          connect(server.process().url() + "&sessionVariables=time_zone='+05:30'", MAPPING);
      offer(target, write("1", 1, 0, json("{'v':'2027-01-04T10:30:00Z'}")));
      assertThat(read(target, 1).getValue().toStringUtf8()).contains("2027-01-04T16:00:00+05:30");
      assertThat(
              server.query(
                  "SELECT ROUND(TIMESTAMPDIFF(MINUTE, UTC_TIMESTAMP(), written) / 30) FROM t"))
          .containsExactly("11");
    }
  }

  /** Only one of the two moments that are called 02:30 needs another zone, and it gets it alone. */
  @Test
  void aTriggerSeesAMomentOfEitherSeasonAsAnyOtherWriterWouldShowIt() throws SQLException {
    if (server == Server.MARIADB) {
      createTable("v timestamp(3) NULL");
      server.execute("CREATE TABLE copies (id int, v datetime)");
      addTrigger("t", "INSERT INTO copies VALUES (NEW.id, NEW.v)");
      Target target = connect(TypeSamples.prepare(server), MAPPING);
      List<String> moments =
          List.of(
              "2026-07-15T08:00:00.250+02:00",
              "2026-10-25T02:30:00+02:00",
              "2026-10-25T02:30:00+01:00",
              "2026-12-15T08:00:00+01:00");
      for (int token = 1; token <= 2; token++) {
        Write[] writes = new Write[moments.size()];
        for (int id = 0; id < writes.length; id++) {
          String moment = moments.get(token == 1 ? id : writes.length - 1 - id);
          writes[id] = write("" + id, token, token - 1, json("{'v':'" + moment + "'}"));
        }
        assertThat(verdicts(target, writes)).containsOnly(APPLIED);
      }
      assertThat(server.query("SELECT HOUR(v) FROM copies WHERE id IN (0, 3)"))
          .as("the hours that the trigger saw")
          .containsExactly("8", "8", "8", "8");
    }
  }

  @Test
  void aServerThatChainsItsTransactionsCanBeRead() {
    if (server == Server.MARIADB) {
      createTable("v int");
      Target target =
          connect(server.process().url() + "&sessionVariables=completion_type=CHAIN", MAPPING);
      assertThat(verdicts(target, write("1", 1, 0, json("{'v':5}")))).containsExactly(APPLIED);
      assertThat(read(target, 1).getValue().toStringUtf8()).contains("5");
    }
  }

  /** In that mode CONCAT passes over a NULL. */
  @Test
  void aNullIsReadAsNullInOraclesMode() {
    if (server == Server.MARIADB) {
      for (String type : List.of("int", "decimal(5,2)", "double", "date", "timestamp", "uuid")) {
        createTable("v " + type + " NULL");
        server.execute("DROP TABLE IF EXISTS fencepost_fence");
        Target target =
            connect(server.process().url() + "&sessionVariables=sql_mode='ORACLE'", MAPPING);
        assertThat(verdicts(target, write("1", 1, 0, "{}")))
            .as("A NULL of type %s", type)
            .containsExactly(APPLIED);
        assertThat(read(target, 1).getValue().toStringUtf8()).isIn("{}", json("{'v':null}"));
      }
    }
  }

  private void createTable(String columns) {
    server.execute(
        "DROP TABLE IF EXISTS t", "CREATE TABLE t (id int PRIMARY KEY, " + columns + ")");
  }

  private static HeldRow read(Target target, int id) {
    return target.read(List.of(Integer.toString(id)), true).join().get(0);
  }
}
