package io.fencepost.core.courier;

import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.ParkedChain;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The few parked chains that a report shows. Status raises its alarms from these, so they include
 * one for each reason, however many others come before it. Finding those means reading them all,
 * which a fetcher does now and then, and only while there are more than are shown.
 */
final class ParkedSample {
  private static final int SHOWN = 20;
  private static final int PAGE = 1_000;
  private static final long SEARCH_GAP_NANOS = 5_000_000_000L;
  private static final long GAP_AFTER_ONE_PAGE_NANOS = 200_000_000L;

  private final ApplyQueue queue;
  private final Ports ports;
  private List<String> oneOfEachReason = List.of();
  private long nextSearchNanos = Long.MIN_VALUE;

  ParkedSample(ApplyQueue queue, Ports ports) {
    this.queue = queue;
    this.ports = ports;
  }

  /** A database's message may quote data, so no report carries it. */
  List<ParkedChain> take() {
    if (queue.parked() == 0) {
      return List.of();
    }
    if (queue.parked() > SHOWN && ports.nanoClock().getAsLong() >= nextSearchNanos) {
      nextSearchNanos = Long.MAX_VALUE;
      search("", new EnumMap<>(ParkedChain.Reason.class));
    }
    return Stream.concat(
            oneOfEachReason.stream().flatMap(it -> queue.backlog().parkedChain(it).stream()),
            queue.backlog().parkedChains(SHOWN).stream())
        .distinct()
        .limit(SHOWN)
        .map(chain -> chain.toBuilder().clearMessage().build())
        .toList();
  }

  /** A page at a time, since deliveries need the fetchers too. */
  private void search(String after, Map<ParkedChain.Reason, String> found) {
    ports
        .fetchers()
        .run(
            () -> queue.backlog().parkedChainsAfter(after, PAGE),
            page -> {
              page.forEach(chain -> found.putIfAbsent(chain.getReason(), chain.getEntity()));
              if (page.size() == PAGE) {
                search(page.get(PAGE - 1).getEntity(), found);
              } else {
                oneOfEachReason = List.copyOf(found.values());
                nextSearchNanos =
                    ports.nanoClock().getAsLong()
                        + (after.isEmpty() ? GAP_AFTER_ONE_PAGE_NANOS : SEARCH_GAP_NANOS);
              }
            });
  }
}
