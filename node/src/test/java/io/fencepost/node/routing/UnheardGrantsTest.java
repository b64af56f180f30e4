package io.fencepost.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A grant and the news that its call was given up may come in either order. */
class UnheardGrantsTest {
  @Test
  void onlyTheGrantsOfCallsThatWereGivenUpAreReleased() {
    UnheardGrants grants = new UnheardGrants();
    List<String> released = new ArrayList<>();
    grants.granted(1, () -> released.add("heard"));
    grants.granted(2, () -> released.add("granted first"));
    grants.givenUp(2);
    grants.givenUp(3);
    grants.granted(3, () -> released.add("given up first"));
    grants.granted(1, () -> released.add("of an older node, which repeats its ids"));

    assertThat(released).containsExactly("granted first", "given up first");
  }
}
