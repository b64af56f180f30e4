package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The options name a transfer, but not the charge that needs its money. */
@ParameterizedClass
@EnumSource(Server.class)
class OneSidedTiesTest extends OnEachServer {
  private static final int PATIENTS = 32;

  private long lastToken;
  private Target target;

  OneSidedTiesTest(Server server) {
    super(server);
  }

  @BeforeEach
  void openEmptyAccounts() {
    server.execute(
        "CREATE TABLE accounts (id varchar(9) PRIMARY KEY, cents int CHECK (cents >= 0))");
    for (int n = 0; n <= PATIENTS; n++) {
      server.execute("INSERT INTO accounts VALUES ('p%d', 0)".formatted(n));
    }
    target =
        connect(
            """
            {tied_events: [transfer], events: {
              transfer: 'UPDATE accounts SET cents = cents + 1 WHERE id = :value.to',
              charge: 'UPDATE accounts SET cents = cents - 1 WHERE id = :entity'}}""");
  }

  @Test
  void aChargeIsRejectedOnlyInItsTurn() {
    List<Write> batch = new ArrayList<>();
    for (int n = 0; n < PATIENTS; n++) {
      batch.add(event("i" + n, "transfer", "p" + n));
      batch.add(event("p" + n, "charge", ""));
    }
    batch.add(event("p" + PATIENTS, "charge", ""));

    List<Answer.Verdict> verdicts = verdicts(target, batch.toArray(Write[]::new));

    assertThat(verdicts.subList(0, 2 * PATIENTS)).containsOnly(APPLIED);
    assertThat(verdicts).endsWith(REJECTED);
    assertThat(server.query("SELECT DISTINCT cents FROM accounts")).containsExactly("0");
  }

  @Test
  void oneThatFailsOutOfTurnWaitsForIt() {
    Write.Builder charge = event("p0", "charge", "").toBuilder().clearCommittedUs();

    Write transfer = event("i", "transfer", "p0").toBuilder().clearCommittedUs().build();

    assertThat(
            verdicts(target, charge.setCouldBeOrdered(true).setOutOfTurn(true).build(), transfer))
        .containsOnly(VERDICT_UNSPECIFIED);
  }

  private Write event(String entity, String type, String to) {
    ByteString value = ByteString.copyFromUtf8("{\"to\":\"%s\"}".formatted(to));
    return Write.newBuilder()
        .setEntity(entity)
        .setKind(Write.Kind.TOKEN_ONLY)
        .setToken(++lastToken)
        .setCommittedUs(lastToken)
        .addEvents(QueuedEvent.newBuilder().setType(type).setValue(value))
        .build();
  }
}
