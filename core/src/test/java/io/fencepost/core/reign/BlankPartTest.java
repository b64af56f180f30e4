package io.fencepost.core.reign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.patch.PatchTurn;
import io.fencepost.core.request.Chronicle;
import io.fencepost.core.request.PartCheck;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An earlier version adopted database 1's row as a deletion. 2 is adopted, and 3 is deleted. */
final class BlankPartTest {
  private static final ByteString VALUE = ByteString.copyFromUtf8("{}");
  private static final StoredRecord RECORD =
      StoredRecord.newBuilder()
          .addParts(StoredPart.newBuilder().setDatabase(1))
          .addParts(StoredPart.newBuilder().setDatabase(2).setValue(VALUE))
          .addParts(StoredPart.newBuilder().setDatabase(3).setToken(7))
          .build();

  @Test
  void onlyAnUpdateOfTheBlankPartIsAFirstOne() {
    for (int database = 1; database <= 3; database++) {
      assertThat(new RecordDraft(RECORD).isFirstFor(database)).isEqualTo(database == 1);
      assertThat(new PartTokens(RECORD).has(database)).isEqualTo(database != 1);
    }
  }

  @Test
  void anotherImportAdoptsTheRowOfTheBlankPartAloneAndUntilThenItIsUnknown() {
    HeldRow row = HeldRow.newBuilder().setValue(VALUE).build();
    PatchTurn turn = PatchTurn.run(RECORD, List.of(), 9, Map.of(), PartCheck.NONE, Chronicle.NONE);
    for (int database = 1; database <= 3; database++) {
      Database described = Database.newBuilder().setId(database).build();
      assertThat(Adoption.of(row, RECORD, described))
          .isEqualTo(database == 1 ? Adoption.ADOPTED : Adoption.HAD_PART);
      assertThat(turn.hasCurrentPart(described)).isEqualTo(database != 1);
    }
  }

  @Test
  void whatFollowsABlankPartDoesNotPassForAnAdoptedRow() {
    RecordDraft draft = new RecordDraft(RECORD);
    draft.put(9, StepPart.newBuilder().setDatabase(1).setValue(VALUE).build());
    draft.put(9, StepPart.newBuilder().setDatabase(2).setValue(VALUE).build());

    assertThat(draft.build().getPartsList())
        .map(RecordDraft::isFromUnfencedRow)
        .containsExactly(false, true, false);
  }
}
