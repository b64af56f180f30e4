package io.fencepost.cli.database;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import org.junit.jupiter.api.Test;

class FenceMoveTest {
  @Test
  void anImportingDatabaseMayFollowItsTableButNotLeaveIt() throws InterruptedException {
    move(/* importing= */ false, /* toEmpty= */ true);
    move(/* importing= */ true, /* toEmpty= */ false);

    assertThatIllegalStateException()
        .isThrownBy(() -> move(/* importing= */ true, /* toEmpty= */ true))
        .withMessageContaining("not adopted yet");
  }

  private static void move(boolean importing, boolean toEmpty) throws InterruptedException {
    Database.Builder before = Database.newBuilder().setImporting(importing);
    before.getJdbcBuilder().getColumnsBuilder().setTable("patients");
    Database.Builder after = before.clone().setMovedToEmptyTable(toEmpty);
    after.getJdbcBuilder().getColumnsBuilder().setTable("successor");
    new FenceMove()
        .requireNothingHidden(Charter.getDefaultInstance(), before.build(), after.build());
  }
}
