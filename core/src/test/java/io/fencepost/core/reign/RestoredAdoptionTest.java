package io.fencepost.core.reign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.StoredRecord;
import org.junit.jupiter.api.Test;

class RestoredAdoptionTest {
  @Test
  void aRestoreTakesNoRowForAnUpdateThatWentElsewhereThoughAnImportMay() {
    HeldRow row =
        HeldRow.newBuilder()
            .setToken(5)
            .setValue(ByteString.copyFromUtf8("1"))
            .setWrittenElsewhere(true)
            .build();
    StoredRecord none = StoredRecord.getDefaultInstance();
    Database.Builder database = Database.newBuilder().setId(1).setImporting(true);
    assertThat(Adoption.of(row, none, database.build())).isEqualTo(Adoption.ADOPTED);

    database.setRestoreStage(Database.RestoreStage.COMPARING).setRestoredThrough(3);
    assertThat(Adoption.of(row, none, database.build()).kind()).isEqualTo(Adoption.Kind.UNFIT);
  }
}
