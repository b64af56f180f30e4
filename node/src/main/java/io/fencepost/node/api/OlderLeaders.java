package io.fencepost.node.api;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Failures;
import io.fencepost.core.state.Formats;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A leader of an earlier version passes over a write's {@code then_waits_for}. So until an upgrade
 * is over, the node that takes the write judges those names by its charter. As on a leader, they
 * are no reason to refuse a write that has a receipt.
 */
final class OlderLeaders {
  private static final int FIRST_FORMAT_WHOSE_LEADERS_JUDGE = 8;
  private static final int MAX_QUOTED_NAME = 64;

  /** It is valid in a commit and in a patch, but no database can have that name. */
  private static final Part FOR_NO_DATABASE =
      Part.newBuilder()
          .setDatabase("no database")
          .setValue(ByteString.copyFromUtf8("[{\"op\":\"test\",\"path\":\"\",\"value\":0}]"))
          .build();

  private OlderLeaders() {}

  static CompletableFuture<Response> send(
      Request request, Charter charter, Function<Request, CompletableFuture<Response>> leader) {
    Optional<Failure> flaw = flawOf(request.getThenWaitsForList(), charter);
    if (flaw.isEmpty()) {
      return leader.apply(request);
    }
    return leader
        .apply(probeFor(request))
        .thenCompose(
            answer ->
                switch (answer.getFailure().getCode()) {
                  case REQUEST_REUSED -> leader.apply(request);
                  case UNKNOWN_DATABASE ->
                      CompletableFuture.completedFuture(
                          answer.toBuilder().setFailure(flaw.get()).build());
                  default -> CompletableFuture.completedFuture(answer);
                });
  }

  private static Optional<Failure> flawOf(List<String> awaited, Charter charter) {
    if (awaited.isEmpty() || Formats.reachedBy(charter) >= FIRST_FORMAT_WHOSE_LEADERS_JUDGE) {
      return Optional.empty();
    }
    if (Formats.reachedBy(charter) < Formats.WAITING) {
      return Optional.of(Failures.CANNOT_WAIT_YET);
    }
    return awaited.stream()
        .filter(
            name -> charter.getDatabasesList().stream().noneMatch(it -> it.getName().equals(name)))
        .findFirst()
        .map(name -> Failures.unknownDatabase(Ascii.truncate(name, MAX_QUOTED_NAME, "...")));
  }

  /**
   * Another write under the same identity, which cannot be saved and leaves no receipt. Every
   * version looks for a receipt before it looks at the names, so the refusal tells if there is one.
   */
  private static Request probeFor(Request write) {
    Request.Builder probe = write.toBuilder().clearThenWaitsFor();
    if (write.hasCommit()) {
      probe.getCommitBuilder().clearUpdates().addUpdatesBuilder().addParts(FOR_NO_DATABASE);
    } else {
      probe.getPatchBuilder().clearEvents().clearParts().addParts(FOR_NO_DATABASE);
    }
    return probe.build();
  }
}
