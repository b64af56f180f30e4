package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.protocol.HeldRow.Since.CHANGED;
import static io.fencepost.protocol.HeldRow.Since.UNCHANGED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.Target;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A column's new type is no change of its values, and hides none. */
@ParameterizedClass
@EnumSource(Server.class)
class ConvertedColumnTest extends OnEachServer {
  /** The field is JSON with single quotes, and the correction is SQL. */
  private record Change(String from, String to, String field, String correction) {}

  private static final String DRUGS = "[" + "{'route':'oral','drug':'x','mg':1},".repeat(90) + "1]";

  private static final List<Change> ON_BOTH =
      List.of(
          new Change("varchar(4)", "varchar(9)", "'0150'", "'0150-0042'"),
          new Change("char(4)", "char(9)", "'01'", "'01-2'"),
          new Change("char(4)", "varchar(9)", "'01'", "'01-2'"),
          new Change("int", "bigint", "7", "5000000000"),
          new Change("int", "varchar(9)", "150", "'0150'"),
          new Change("int", "varchar(9)", "250", "'250.0'"),
          new Change("int", "double precision", "1500", "1500.5"),
          new Change("varchar(9)", "int", "'50'", "7"),
          new Change("varchar(9)", "numeric(6,2)", "'5.5'", "5.51"),
          new Change("varchar(9)", "numeric(6,2)", "'5.50'", "NULL"),
          new Change("varchar(10)", "date", "'2020-02-02'", "'2020-02-03'"),
          new Change("varchar(8)", "time", "'10:00:00'", "'10:00:01'"),
          new Change("float(24)", "float(53)", "61.5", "59.25"),
          new Change("float(24)", "float(53)", "36.6", "36.600001"),
          new Change("float(24)", "float(53)", "1e-7", "0"),
          new Change("float(24)", "float(53)", "0.00002", "0"),
          new Change("float(24)", "float(53)", "1500000", "1500001"),
          new Change("float(24)", "float(53)", "-1.5e20", "1.5e20"),
          new Change("float(53)", "numeric(6,2)", "36.6", "36.61"),
          new Change("numeric(6,2)", "float(53)", "36.6", "36.61"),
          new Change("numeric(6,2)", "varchar(9)", "1.5", "'1.500'"),
          new Change("numeric(6,2)", "text", "100", "'100.0'"),
          new Change("numeric(9,8)", "text", "0", "'0.0'"),
          new Change("varchar(9)", "int", "'007'", "70"),
          new Change("varchar(9)", "char(9)", "'007'", "'7'"),
          new Change("varchar(9)", "numeric(6,2)", "'5.500'", "5.51"),
          new Change("text", "json", "{'a':1}", "'{\"a\":2}'"),
          new Change("json", "text", "{'a':1}", "'{\"a\":2}'"));

  private static final List<Change> ON_POSTGRES =
      List.of(
          new Change("int[]", "bigint[]", "[1]", "'{1,5000000000}'"),
          new Change("varchar(4)[]", "varchar(12)[]", "['nuts']", "'{nuts,penicillin}'"),
          new Change("real[]", "float8[]", "[0.1,null,2]", "'{0.1,1,2}'"),
          new Change("json", "jsonb", "{'zip':1,'at':[{'y':1,'x':2}]}", "'{\"zip\":1}'"),
          new Change("json", "jsonb", DRUGS, "jsonb_set(c, '{7,mg}', '2')"),
          new Change("text", "jsonb", DRUGS, "jsonb_set(c, '{7,mg}', '2')"),
          new Change("json", "jsonb", "{'éa':1e3,'zzz':1.50,'zz':-0,'a':[2E-2]}", "c - 'a'"),
          new Change("numeric(6,2)[]", "text[]", "[1.5,null,2.25]", "'{1.500,NULL,2.25}'"),
          new Change("timestamp", "timestamptz", "'2020-02-02T10:00:00'", "'2020-02-02 10:01'"));

  private static final List<Change> ON_MARIADB =
      List.of(
          new Change("varbinary(2)", "varbinary(4)", "'\\\\x0102'", "x'01020000'"),
          new Change("binary(2)", "binary(4)", "'\\\\x0100'", "x'01000004'"),
          new Change("varchar(4)", "blob", "'nuts'", "'bees'"),
          new Change("blob", "text", "'\\\\x6162'", "'abc'"),
          new Change("set('nuts')", "set('nuts','latex')", "'nuts'", "'nuts,latex'"),
          new Change("datetime", "timestamp NULL", "'2020-02-02T10:00:00'", "'2020-02-02 10:01'"),
          new Change("timestamp NULL", "datetime", "'2020-02-02T10:00:00'", "'2020-02-02 10:01'"));

  ConvertedColumnTest(Server server) {
    super(server);
  }

  @Test
  void aConvertedValuePassesAndACorrectedOneIsKept() {
    Target target = connect("{columns: {table: t, key_column: id, fields: {c: c}}}");
    SoftAssertions softly = new SoftAssertions();
    int rows = 0;
    for (Change change :
        Stream.concat(ON_BOTH.stream(), server.either(ON_POSTGRES, ON_MARIADB).stream()).toList()) {
      String plain = "" + ++rows;
      String corrected = "" + ++rows;
      String part = json("{'c':" + change.field() + "}");
      server.execute(
          "DROP TABLE IF EXISTS t",
          "CREATE TABLE t (id int PRIMARY KEY, c %s)".formatted(change.from()));
      assertThat(verdicts(target, write(plain, 1, 0, part), write(corrected, 1, 0, part)))
          .as("%s", change)
          .containsOnly(APPLIED);
      server.execute(
          server
              .either("ALTER TABLE t ALTER c TYPE %1$s USING c::%1$s", "ALTER TABLE t MODIFY c %s")
              .formatted(change.to()),
          "UPDATE t SET c = %s WHERE id = %s".formatted(change.correction(), corrected));

      softly
          .assertThat(target.read(List.of(plain, corrected), true).join())
          .as("%s", change)
          .extracting(HeldRow::getSince)
          .containsExactly(UNCHANGED, CHANGED);
      softly
          .assertThat(verdicts(target, write(plain, 2, 1, ""), write(corrected, 2, 1, part)))
          .as("%s", change)
          .containsExactly(APPLIED, ROW_CHANGED);
    }
    softly.assertAll();
  }
}
