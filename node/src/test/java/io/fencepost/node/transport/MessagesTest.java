package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.transport.Receiver.Led;
import io.fencepost.node.transport.Station.Letter;
import io.fencepost.raft.Lead;
import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Check;
import io.fencepost.raft.Message.Question;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessagesTest extends Stations {
  @BeforeEach
  void planNoSilence() {
    outlastStalls();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void messagesOfAnySizeArriveWholeAndInOrderOnTheirGroupsLoop(int receiversLoops) {
    Station a = start(0);
    Station b = start(pair(), 1, ports.get(1), receiversLoops, new KeptEchoes());
    awaitLines(a, b);
    List<Message> sent = new ArrayList<>();
    for (int bytes : new int[] {0, 1, 300_000, 17, 70_000, 5}) {
      sent.add(append(sent.size() + 1, bytes, 0));
    }

    for (Message message : sent) {
      for (int group = 0; group < Station.GROUPS; group++) {
        assertThat(a.send(b, group, message)).isTrue();
      }
    }

    until(() -> b.letters.size() == Station.GROUPS * sent.size());
    assertThat(b.letters).allMatch(Letter::onItsLoop);
    for (int each = 0; each < Station.GROUPS; each++) {
      int group = each;
      assertThat(b.letters.stream().filter(it -> it.group() == group))
          .map(letter -> letter.envelope().message())
          .isEqualTo(sent);
    }
  }

  @Test
  void newEntriesDoNotOvertakeThoseWithWhichAFollowerCatchesUp() {
    Station a = start(0);
    Station b = start(1);
    awaitLines(a, b);
    List<Message> sent = List.of(append(1, 7 << 20, 1), append(2, 10, 1));

    sent.forEach(message -> assertThat(a.send(b, 0, message)).isTrue());

    until(() -> b.letters.size() == 2);
    assertThat(b.messages()).isEqualTo(sent);
  }

  @Test
  void aLoopThatReadsNothingFillsItsLineAndHoldsUpNoOther() {
    Station a = start(0);
    Station b = start(1);
    awaitLines(a, b);
    CompletableFuture<Void> unstuck = new CompletableFuture<>();
    b.loops.of(0).execute(unstuck::join);
    try {
      Append large = append(1, 4 << 20, 0);
      until(() -> !a.send(b, 0, large));

      assertThat(a.send(b, 0, new VoteRequest(2, Position.NONE))).as("a vote").isTrue();
      pass(a, b, 1, new Check(1, 1));
    } finally {
      unstuck.complete(null);
    }
    pass(a, b, 0, new Check(1, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aDigestTellsOfEachGroupAndOfNoOtherHistory(int receiversLoops) {
    Station a = start(0);
    Lead lead = new Lead(3, new Position(3, 9));
    a.led.put(1, new Led(Station.HISTORY, lead));
    a.led.put(2, new Led(Station.HISTORY + 1, lead));
    Station b = start(pair(), 1, ports.get(1), receiversLoops, new KeptEchoes());

    awaitLines(a, b);

    b.heardLeads.forEach((group, it) -> assertThat(it).isEqualTo(group == 1 ? lead : Lead.NONE));
  }

  @Test
  void aReplicaThatStandsAsideExchangesNothingButTheGuardsWords() {
    Station a = start(0);
    Station b = start(1);
    awaitLines(a, b);

    b.aside.add(0);

    until(() -> !a.transport.isAlive(b.id, 0) && !b.transport.isAlive(a.id, 0));
    assertThat(a.transport.isHeard(b.id, 0)).isTrue();
    assertThat(a.transport.isAlive(b.id, 1)).isTrue();
    VoteRequest vote = new VoteRequest(2, Position.NONE);
    assertThat(b.send(a, 0, vote)).isFalse();
    assertThat(a.send(b, 0, vote)).isTrue();
    pass(a, b, 0, new Question(1, true));
    pass(b, a, 0, new Question(2, true));
    assertThat(b.messages()).doesNotContain(vote);

    b.aside.clear();
    until(() -> a.transport.isAlive(b.id, 0) && b.transport.isAlive(a.id, 0));
  }

  @Test
  void afterItsDiskHasFailedANodeSaysNothingMore() {
    Station a = start(0);
    Station b = start(1);
    awaitLines(b, a);

    b.latch.trip("a sync failed", new IllegalStateException());

    assertThat(b.send(a, 0, new Question(1, true))).isFalse();
    until(() -> !a.hears(b));
  }
}
