package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.jdbc.EventStatementsTest.onlyEvents;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Author;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.TrailRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@ParameterizedClass
@EnumSource(Server.class)
class HistoryTableTest extends OnEachServer {
  private static final String ODD = "{\"lab\":{\"x\":\"\\u0000\\ud800 🏥'\", \"n\":1.50e400}}";
  private static final String LARGE = "{\"lab\":\"" + "x".repeat(3_000_000) + "\"}";
  private static final String EVENTS = "[{\"database\":\"lab\",\"type\":\"order\",\"value\":1}]";

  HistoryTableTest(Server server) {
    super(server);
  }

  @Test
  void eachUpdateIsOneRowThatKeepsItsBytesAndIsReadBackInPages() {
    Target target = connect("{receives: all}");
    assertThat(target.check().join()).noneMatch(it -> it.getLevel() == Finding.Level.PROBLEM);
    Author ann = Author.newBuilder().setCaller("ward-7").setActor("Ånn").build();
    Write first =
        onlyEvents("ä", 1, 0, event(HistoryEvents.PARTS, ODD), event(HistoryEvents.EVENTS, EVENTS))
            .toBuilder()
            .setAuthor(ann)
            .setTimeMs(1_800_000_000_001L)
            .build();
    Write second = onlyEvents("ä", 5, 1, event(HistoryEvents.PARTS, LARGE));
    Write other = onlyEvents("Ä", 3, 0, event(HistoryEvents.PARTS, "{}"));

    assertThat(target.apply(List.of(first, other, second)).join())
        .map(Answer::getVerdict)
        .containsOnly(APPLIED);
    assertThat(target.apply(List.of(first, second)).join())
        .map(Answer::getVerdict)
        .containsOnly(STALE);

    assertThat(target.history("ä", 0).join().getRowsList())
        .containsExactly(
            TrailRow.newBuilder()
                .setToken(1)
                .setTime("2027-01-15T08:00:00.001000Z")
                .setAuthor(ann)
                .setParts(ODD)
                .setEvents(EVENTS)
                .build());
    assertThat(target.history("ä", 1).join().getRowsList())
        .singleElement()
        .matches(it -> it.getParts().equals(LARGE) && it.getEvents().equals("[]"));
    assertThat(target.history("ä", 5).join().getRowsList()).isEmpty();
    assertThat(target.check().join()).noneMatch(it -> it.getLevel() == Finding.Level.PROBLEM);
    assertThat(target.whyOrdered()).isEmpty();
  }

  @Test
  void updatesThatShareAStatementKeepTheirOwnEvents() {
    Target target = connect("{receives: all}");
    QueuedEvent parts = event(HistoryEvents.PARTS, ODD);
    for (int token = 1; token <= 3; token++) {
      List<Write> batch = new ArrayList<>();
      for (int i = 0; i < 10; i++) {
        batch.add(onlyEvents("bare" + i, token, token - 1, parts));
        batch.add(
            onlyEvents("full" + i, token, token - 1, parts, event(HistoryEvents.EVENTS, EVENTS)));
      }
      assertThat(target.apply(batch).join()).map(Answer::getVerdict).containsOnly(APPLIED);
    }

    assertThat(target.history("bare7", 0).join().getRowsList())
        .map(it -> it.getParts() + it.getEvents())
        .containsExactly(ODD + "[]", ODD + "[]", ODD + "[]");
    assertThat(target.history("full7", 0).join().getRowsList())
        .map(it -> it.getParts() + it.getEvents())
        .containsExactly(ODD + EVENTS, ODD + EVENTS, ODD + EVENTS);
  }

  private static QueuedEvent event(String type, String json) {
    return QueuedEvent.newBuilder().setType(type).setValue(ByteString.copyFromUtf8(json)).build();
  }
}
