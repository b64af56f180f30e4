package io.fencepost.cli.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.DatabaseSpec;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListingTest {
  private static final HeldRow ONLY_ROW = HeldRow.newBuilder().setEntity("a").build();
  private static final HeldRow BOTH = HeldRow.newBuilder().setEntity("b").setToken(1).build();
  private static final HeldRow ONLY_TOKEN = HeldRow.newBuilder().setEntity("c").setToken(2).build();

  @ParameterizedTest
  @ValueSource(strings = {"{columns: {table: t}}", "{statements: {keys: k}}"})
  void aDepartmentsKeysAndItsFenceTogetherGiveEachEntityOnce(String options) {
    Database database = Database.newBuilder().setJdbc(DatabaseSpec.options(options)).build();

    assertThat(Listing.allOf(database))
        .flatMap(it -> it.onlyHere(List.of(BOTH, it.after("").getTokens() ? ONLY_TOKEN : ONLY_ROW)))
        .containsExactlyInAnyOrder(ONLY_ROW, BOTH, ONLY_TOKEN);
  }
}
