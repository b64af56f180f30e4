package io.fencepost.targets.jdbc.mariadb;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import org.junit.jupiter.api.Test;

class MariaDbCutsTest {
  private static final String STRICT = "STRICT_ALL_TABLES";

  @Test
  void aCommentDoesNotMakeAnInsertADeletion() {
    assertThat(MariaDbCuts.laxnessOf("INSERT -- never delete\nIGNORE INTO t", STRICT)).isPresent();
    assertThat(MariaDbCuts.laxnessOf("DELETE IGNORE FROM t", STRICT)).isEmpty();
  }

  @Test
  void aRoutineIsFoundWhateverItsAccents() {
    assertThat(new Entry("s", "", "CALL creer()").mayName(new Entry("s", "créer", ""))).isTrue();
    assertThat(new Entry("s", "", "CALL CRÉER()").mayName(new Entry("s", "creer", ""))).isTrue();
    assertThat(new Entry("s", "", "CALL crier()").mayName(new Entry("s", "créer", ""))).isFalse();
  }
}
