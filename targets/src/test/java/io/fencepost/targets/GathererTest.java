package io.fencepost.targets;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GathererTest {
  private record Sent(
      List<Write> writes, BooleanSupplier wanted, CompletableFuture<List<Answer>> end) {
    List<Long> tokens() {
      return writes.stream().map(Write::getToken).toList();
    }
  }

  private final List<Sent> sent = new ArrayList<>();
  private final List<Runnable> later = new ArrayList<>();
  private final List<CompletableFuture<List<Answer>>> shares = new ArrayList<>();
  private final Gatherer<Write, Answer> gatherer =
      Gatherer.ofWrites(
          (writes, wanted) -> {
            sent.add(new Sent(writes, wanted, new CompletableFuture<>()));
            return sent.get(sent.size() - 1).end();
          },
          later::add);

  @Test
  void eachShardGetsItsOwnAnswersOfOneCallWithTheShortestFirst() {
    add("a", 1, 2);
    add("b", 3);
    add("c", 4, 5);
    passAMoment();

    assertThat(sent).map(Sent::tokens).containsExactly(List.of(3L, 1L, 2L, 4L, 5L));
    sent.get(0).end().complete(answers(3, 1, 2, 4, 5));
    assertThat(shares)
        .map(CompletableFuture::join)
        .containsExactly(answers(1, 2), answers(3), answers(4, 5));
  }

  @Test
  void everyShardHearsThatTheDatabaseNeedsAnOrder() {
    add("a", 1);
    add("b", 2);
    passAMoment();

    sent.get(0)
        .end()
        .complete(
            List.of(Answer.newBuilder().setNeedsOrder(true).build(), Answer.getDefaultInstance()));

    assertThat(shares).allMatch(it -> it.join().get(0).getNeedsOrder());
  }

  @Test
  void tooFewAnswersAreGivenToNobody() {
    add("a", 1);
    add("b", 2);
    passAMoment();

    sent.get(0).end().complete(answers(2));

    assertThat(shares).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void twoReignsOfOneEntityNeverShareACall() {
    add("a", 1, 2);
    add("b", 3);
    add("a", 2, 4);
    passAMoment();

    assertThat(sent).map(Sent::tokens).containsExactly(List.of(3L, 1L, 2L), List.of(2L, 4L));
  }

  @Test
  void aCallIsBoundedInWritesAndInBytes() {
    add("a", LongStream.rangeClosed(1, Gatherer.FULL_ITEMS).toArray());
    add("b", 1);
    ByteString large = ByteString.copyFrom(new byte[Gatherer.FULL_BYTES]);
    shares.add(gatherer.add(List.of(Write.newBuilder().setValue(large).build()), () -> true));
    passAMoment();

    assertThat(sent).map(it -> it.writes().size()).containsExactly(1, 1, Gatherer.FULL_ITEMS);
  }

  @Test
  void aCallThatHangsHoldsUpNoLaterOne() {
    add("a", 1);
    passAMoment();
    add("b", 2);
    passAMoment();

    assertThat(sent).hasSize(2);
  }

  @Test
  void aLeaderThatWasDeposedMeanwhileSendsNothing() {
    AtomicBoolean firstLeads = new AtomicBoolean(true);
    AtomicBoolean secondLeads = new AtomicBoolean(true);
    shares.add(gatherer.add(writes("a", 1), firstLeads::get));
    shares.add(gatherer.add(writes("b", 2), secondLeads::get));
    add("c", 3);
    firstLeads.set(false);
    passAMoment();

    assertThat(sent).map(Sent::tokens).containsExactly(List.of(2L, 3L));
    assertThat(shares.get(0)).isCompletedExceptionally();
    secondLeads.set(false);
    assertThat(sent.get(0).wanted().getAsBoolean()).isFalse();
  }

  private void add(String entity, long... tokens) {
    shares.add(gatherer.add(writes(entity, tokens), () -> true));
  }

  private void passAMoment() {
    later.forEach(Runnable::run);
    later.clear();
  }

  private static List<Write> writes(String entity, long... tokens) {
    return LongStream.of(tokens)
        .mapToObj(token -> Write.newBuilder().setEntity(entity).setToken(token).build())
        .toList();
  }

  private static List<Answer> answers(long... tokens) {
    return LongStream.of(tokens)
        .mapToObj(token -> Answer.newBuilder().setToken(token).build())
        .toList();
  }
}
