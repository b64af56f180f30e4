package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.targets.DatabaseSpec;
import org.junit.jupiter.api.Test;

class DatabaseChangesTest {
  private Charter charter =
      Charter.newBuilder()
          .addDatabases(DatabaseSpec.parse("records=db:1").toBuilder().setId(1))
          .build();

  @Test
  void eachWishIsSafeToRepeatAndNoIdIsUsedAgain() {
    grantTwice(add("lab=db:2"));
    grantTwice(wish().setReplaceDatabase(lab().setAddress("db:3")));
    grantTwice(wish().setRemoveDatabase(lab()));
    grantTwice(add("lab=db:2"));

    assertThat(lab().getId()).isEqualTo(3);
    assertThat(charter.getDatabasesVersion()).isEqualTo(4);
  }

  @Test
  void aDatabaseThatWasOpenedAndClosedAgainIsNotTheOneThatWasSeenDrained() {
    grantTwice(add("lab=db:2"));
    grantTwice(wish().setReplaceDatabase(lab().setClosed(true)));
    Database.Builder seen = lab();
    grantTwice(wish().setReplaceDatabase(lab().setClosed(false)));
    grantTwice(wish().setReplaceDatabase(lab().setClosed(true)));

    assertRefused(wish().setRemoveDatabase(seen), "changed lab meanwhile");
    assertRefused(wish().setReplaceDatabase(seen.setAddress("db:3")), "changed lab meanwhile");
  }

  @Test
  void onlyAChangeThatBeginsTheCopiesOfTokensBeginsAGeneration() {
    Database.Builder plain = mapped("lab", "patients");
    Database.Builder charging = plain.clone();
    charging.getJdbcBuilder().putEvents("charge", "SELECT 1");
    grantTwice(wish().setAddDatabase(charging));
    grantTwice(wish().setReplaceDatabase(lab().setJdbc(plain.getJdbc())));
    assertThat(lab().getCopiesGeneration()).isZero();

    grantTwice(wish().setReplaceDatabase(lab().setJdbc(charging.getJdbc())));
    grantTwice(wish().setReplaceDatabase(lab().setClosed(true).clearCopiesGeneration()));
    assertThat(lab().getCopiesGeneration()).isOne();
  }

  @Test
  void aHistoryDatabaseThatWasClosedCanOnlyGo() {
    grantTwice(
        wish()
            .setAddDatabase(
                DatabaseSpec.parse("lab=jdbc:postgresql://db/h").toBuilder()
                    .setJdbc(DatabaseSpec.options("{receives: all}"))));
    grantTwice(wish().setReplaceDatabase(lab().setClosed(true)));

    assertRefused(wish().setReplaceDatabase(lab().setClosed(false)), "lacks every update since");
    grantTwice(wish().setRemoveDatabase(lab()));
  }

  @Test
  void refusesWhatCouldNotWorkAndSaysWhy() {
    assertRefused(wish().setRemoveDatabase(charter.getDatabases(0)), "at least one database");
    grantTwice(add("lab=jdbc:postgresql://localhost/h"));

    assertRefused(add("lab=db:3"), "already called lab");
    assertRefused(add("other=db:1"), "each other's tokens");
    assertRefused(add("other=jdbc:postgresql://127.0.0.1:5432/h?user=x"), "each other's tokens");
    assertRefused(add("other=jdbc:postgresql://db/h?password=hunter2"), "holds a password");
    assertRefused(wish().setReplaceDatabase(lab().setName("other")), "keeps its name");
    assertRefused(wish().setReplaceDatabase(lab().setId(9)), "has been removed");
  }

  @Test
  void aMappedTableHasOneDatabaseButTwoThatShareOneCanStillBeRemoved() {
    grantTwice(wish().setAddDatabase(mapped("lab", "patients")));
    assertRefused(wish().setAddDatabase(mapped("beds", "public.patients")), "one table");
    grantTwice(wish().setAddDatabase(mapped("beds", "beds")));
    Database.Builder sharing =
        charter.getDatabases(2).toBuilder().setJdbc(mapped("beds", "patients").getJdbc());
    assertRefused(wish().setReplaceDatabase(sharing), "one table");

    charter = charter.toBuilder().setDatabases(2, sharing).build();
    grantTwice(wish().setReplaceDatabase(lab().setClosed(true)));
    grantTwice(wish().setRemoveDatabase(lab()));
  }

  private static Database.Builder mapped(String name, String table) {
    String options =
        "{fence_table: %s_fence, columns: {table: '%s', key_column: id, fields: {v: v}}}";
    return DatabaseSpec.parse(name + "=jdbc:postgresql://db/h").toBuilder()
        .setJdbc(DatabaseSpec.options(options.formatted(name, table)));
  }

  private void grantTwice(PlacementChange.Builder wish) {
    Charter before = charter;
    charter = DatabaseChanges.grant(charter, wish.build());
    assertThat(charter)
        .isNotEqualTo(before)
        .isEqualTo(DatabaseChanges.grant(charter, wish.build()));
  }

  private void assertRefused(PlacementChange.Builder wish, String reason) {
    assertThatThrownBy(() -> DatabaseChanges.grant(charter, wish.build()))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(reason)
        .hasMessageNotContaining("hunter2");
  }

  private Database.Builder lab() {
    return charter.getDatabases(1).toBuilder();
  }

  private static PlacementChange.Builder add(String spec) {
    return wish().setAddDatabase(DatabaseSpec.parse(spec));
  }

  private static PlacementChange.Builder wish() {
    return PlacementChange.newBuilder();
  }
}
