package io.fencepost.cli.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.ParkedChain.Reason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SidesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ROW_CHANGED    | false | {"a":1}       | {"a":2}          | false
          ROW_CHANGED    | false | {"a":1}       | {"a":null}       | true
          ROW_CHANGED    | false | {"a":{"b":1}} | {"a":{"b":null}} | true
          ROW_CHANGED    | false | {"a":"x"}     | {"a":""}         | true
          ROW_CHANGED    | false | {"a":[1,2]}   | {"a":[]}         | true
          ROW_CHANGED    | false | {"a":[1,2]}   | {"a":[1]}        | false
          ROW_CHANGED    | false | {"a":1}       | ''               | false
          ROW_CHANGED    | true  | {"a":1}       | ''               | true
          ROW_CHANGED    | true  | {"a":1}       | {"a":0}          | true
          ROW_CHANGED    | true  | {"a":1}       | {"a":1,"b":2}    | false
          DATABASE_AHEAD | false | {"a":1}       | {"a":null}       | false
          DATABASE_AHEAD | true  | {"a":1}       | {"a":null}       | true
          DATABASE_AHEAD | true  | {"a":1}       | {"a":2}          | false
          """)
  void ownStatementsMayNeverHaveGivenARowWhatItLacks(
      Reason reason, boolean haveChanged, String part, String row, boolean isInDoubt) {
    Database.Builder database = Database.newBuilder();
    database.getJdbcBuilder().getStatementsBuilder().setWrite(":value.a").setRead("SELECT f(a)");
    ComparedEntity found =
        ComparedEntity.newBuilder()
            .setReason(reason)
            .setPredatesMapping(haveChanged)
            .setPart(ByteString.copyFromUtf8(part))
            .setRow(ByteString.copyFromUtf8(row))
            .build();

    assertThat(Sides.mayBeUnfilled(database.build(), found)).isEqualTo(isInDoubt);
  }
}
