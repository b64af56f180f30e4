package io.fencepost.targets.jdbc;

import static io.fencepost.targets.jdbc.OnEachServer.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ChildMapping;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.ComparedEntity;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AdoptedColumnsTest {
  private static final ColumnMapping MAPPING =
      ColumnMapping.newBuilder().putFields("allergy", "/risks/allergy").putFields("n", "n").build();

  @Test
  void aValueThatThePartLacksIsTakenAndAllElseStaysAsItIsSpelled() {
    assertThat(adopt("{'n':1.50,'other':1e3}", "{'n':7,'risks':{'allergy':'nuts'}}"))
        .contains(json("{'n':1.50,'other':1e3,'risks':{'allergy':'nuts'}}"));
  }

  @Test
  void soIsAChangeOfWhatThePartHadPutThere() {
    assertThat(adopt("{'risks':{'allergy':'nuts'}}", "{'risks':{'allergy':null}}", "allergy"))
        .contains(json("{'risks':{'allergy':null}}"));
  }

  @Test
  void anEmptyColumnTakesNothingFromThePart() {
    assertThat(adopt("{'risks':{'allergy':'nuts'}}", "{'risks':{'allergy':null}}")).isEmpty();
  }

  @Test
  void nothingOfThePartsOwnIsReplaced() {
    for (String part :
        List.of(
            "{'risks':{'allergy':'bees'}}",
            "{'risks':{'allergy':null}}",
            "{'risks':'none'}",
            "{'risks':[1]}",
            "")) {
      assertThatIllegalArgumentException()
          .as(part)
          .isThrownBy(() -> adopt(part, "{'risks':{'allergy':'nuts'}}"))
          .withMessageNotContainingAny("nuts", "bees");
    }
  }

  @Test
  void anElementTakesTheValueOfTheRowThatSpellsItsKeyOtherwise() {
    ChildMapping.Builder doses =
        ChildMapping.newBuilder().setTable("doses").setKeyColumn("k").putFields("note", "note");
    ColumnMapping mapping = MAPPING.toBuilder().putChildren("doses", doses.build()).build();
    String row = json("{'doses':[{'k':%s,'note':'x'}]}");
    ComparedEntity found =
        ComparedEntity.newBuilder()
            .setPart(ByteString.copyFromUtf8(json("{'doses':[{'k':1.5}]}")))
            .setRow(ByteString.copyFromUtf8(row.formatted("1.500")))
            .setRowAsSpelled(ByteString.copyFromUtf8(row.formatted("1.5")))
            .build();

    assertThat(new AdoptedColumns(mapping, List.of("doses.note")).partWithRow(found))
        .contains(row.formatted("1.5"));
  }

  @Test
  void aColumnThatIsNotMappedIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new AdoptedColumns(MAPPING, List.of("phone")))
        .withMessageContaining("phone");
  }

  private static Optional<String> adopt(String part, String row, String... changed) {
    return new AdoptedColumns(MAPPING, List.of("allergy"))
        .partWithRow(
            ComparedEntity.newBuilder()
                .setToken(1)
                .setStanding(ComparedEntity.Standing.DIFFERENT)
                .setPart(ByteString.copyFromUtf8(json(part)))
                .setRow(ByteString.copyFromUtf8(json(row)))
                .addAllChangedColumns(List.of(changed))
                .build());
  }
}
