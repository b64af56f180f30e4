package io.fencepost.cli.calls;

import io.fencepost.protocol.DescribePlacementRequest;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementGrpc.PlacementBlockingStub;
import io.fencepost.protocol.PlacementView;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Calls to the placement group, through whichever node answers. */
public final class PlacementCalls implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final long PAUSE_MILLIS = 200;

  private final NodeLinks links = new NodeLinks();
  private final List<String> addresses;
  private String trouble = "";

  public PlacementCalls(Endpoints endpoints) {
    addresses = new ArrayList<>(endpoints.addresses());
  }

  public PlacementView change(PlacementChange change) throws InterruptedException {
    return call(stub -> {
          links.refuseEarlierRelease(addresses.get(0));
          return stub.change(change);
        })
        .orElseThrow(
            () ->
                new IllegalStateException(
                    silence() + " The change may or may not be recorded. " + howToRepeat(change)));
  }

  private static String howToRepeat(PlacementChange change) {
    return change.hasSplit()
        ? "Repeat it with --until %d, so that it splits only once."
            .formatted(change.getSplit().getUntil())
        : "Repeating it is safe.";
  }

  public PlacementView describe() throws InterruptedException {
    return tryDescribe().orElseThrow(() -> new IllegalStateException(silence()));
  }

  public Optional<PlacementView> tryDescribe() throws InterruptedException {
    return call(stub -> stub.describe(DescribePlacementRequest.getDefaultInstance()));
  }

  public String silence() {
    return "The placement group does not answer (%s). See `fencepost status`.".formatted(trouble);
  }

  private Optional<PlacementView> call(Function<PlacementBlockingStub, PlacementView> call)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    do {
      try {

        PlacementView view = call.apply(links.placement(addresses.get(0)));
        remember(view);
        return Optional.of(view);
      } catch (StatusRuntimeException failed) {
        if (NodeLinks.isRefusal(failed)) {
          throw new IllegalArgumentException(NodeLinks.explain(failed), failed);
        }
        trouble = addresses.get(0) + ": " + NodeLinks.explain(failed);
      }
      Collections.rotate(addresses, -1);
      Thread.sleep(PAUSE_MILLIS);
    } while (System.nanoTime() - deadlineNanos < 0);
    return Optional.empty();
  }

  /** The node that the operator named may be the very one that is removed. */
  private void remember(PlacementView view) {
    links.expect(view.getCharter());
    view.getCharter().getMembersList().stream()
        .map(member -> member.getAddress())
        .filter(address -> !addresses.contains(address))
        .forEach(addresses::add);
  }

  @Override
  public void close() {
    links.close();
  }
}
