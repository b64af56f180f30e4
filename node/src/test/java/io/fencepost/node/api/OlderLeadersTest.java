package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Digest;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OlderLeadersTest {
  private static final Part CHARGE =
      Part.newBuilder()
          .setDatabase("billing")
          .setValue(ByteString.copyFromUtf8("[{\"op\":\"add\",\"path\":\"\",\"value\":9}]"))
          .build();

  private final Set<Long> savedDigests = new HashSet<>();

  @ParameterizedTest
  @CsvSource({
    "patch, 5, billing, INVALID",
    "commit, 5, billing, INVALID",
    "patch, 7, morgue, UNKNOWN_DATABASE",
    "commit, 7, morgue, UNKNOWN_DATABASE"
  })
  void aWriteThatCannotWaitIsRefusedUnlessItWasSaved(
      String kind, int format, String awaited, Code refusal) {
    assertThat(send(kind, format, awaited).getFailure().getCode()).isEqualTo(refusal);
    assertThat(savedDigests).isEmpty();

    assertThat(send(kind, 7, "billing").hasSaved()).isTrue();
    assertThat(send(kind, format, awaited).hasSaved()).isTrue();
  }

  private Response send(String kind, int format, String awaited) {
    Request.Builder write = Request.newBuilder().setEntity("patient").addThenWaitsFor(awaited);
    if (kind.equals("patch")) {
      write.getPatchBuilder().setIdempotencyKey("key").addParts(CHARGE);
    } else {
      write.getCommitBuilder().setToken(1).addUpdatesBuilder().addParts(CHARGE);
    }
    Charter.Builder charter = Charter.newBuilder().setFormat(format);
    charter.addDatabasesBuilder().setName("billing");
    return OlderLeaders.send(write.build(), charter.build(), this::olderLeader).join();
  }

  private CompletableFuture<Response> olderLeader(Request write) {
    assertThat(RequestCheck.problemWith(write)).isEmpty();
    Part part =
        write.hasPatch()
            ? write.getPatch().getParts(0)
            : write.getCommit().getUpdates(0).getParts(0);
    Response.Builder answer = Response.newBuilder();
    if (!savedDigests.isEmpty() && !savedDigests.contains(Digest.CURRENT.of(write))) {
      answer.getFailureBuilder().setCode(Code.REQUEST_REUSED);
    } else if (!part.getDatabase().equals("billing")) {
      answer.setFailure(Failures.unknownDatabase(part.getDatabase()));
    } else {
      savedDigests.add(Digest.CURRENT.of(write));
      answer.getSavedBuilder().setVersion(1);
    }
    return CompletableFuture.completedFuture(answer.build());
  }
}
