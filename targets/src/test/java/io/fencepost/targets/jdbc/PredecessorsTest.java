package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.onlyEvents;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.EventStatementsTest.Way;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class PredecessorsTest extends OnEachServer {
  PredecessorsTest(Server server) {
    super(server);
  }

  @ParameterizedTest
  @EnumSource
  void aBatchInOrderWaitsUntilTheDatabaseHasAllThatItFollows(Way way) {
    server.execute(EventStatementsTest.TABLES.toArray(String[]::new));
    Target target = connect(way.options);
    offer(target, withPart("a", 1, 0, "10"));
    Write.Builder later = onlyEvents("c", 3, 0, charge(3)).toBuilder().setCommittedUs(3);
    later.addFollowsBuilder().setEntity("a").setToken(1);
    later.addFollowsBuilder().setEntity("b").setToken(2);

    assertThatThrownBy(() -> offer(target, later.build())).hasMessageContaining("lacks updates");
    assertThat(server.query("SELECT cents FROM charges")).isEmpty();

    offer(target, onlyEvents("b", 2, 0, charge(2)));
    assertThat(verdicts(target, later.build())).containsExactly(APPLIED);
  }
}
