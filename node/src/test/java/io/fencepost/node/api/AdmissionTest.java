package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How callers at several addresses share a node's budget. */
class AdmissionTest {
  private final Admission admission = new Admission(3_200);

  @Test
  void anAddressThatFillsTheWaitersShareLeavesRoomForOthersAndForCommits() {
    assertThat(fill(admission.accountOf("floods"), true)).isEqualTo(2_400);
    assertThat(fill(admission.accountOf("second"), true)).isEqualTo(100);
    assertThat(fill(admission.accountOf("third"), true)).isEqualTo(100);
    assertThat(fill(admission.accountOf("fourth"), true)).isZero();
    assertThat(fill(admission.accountOf("floods"), false)).isEqualTo(600);
  }

  @Test
  void anAddressIsJudgedByWhatItHoldsNow() {
    Admission.Account first = admission.accountOf("first");
    first.giveBack(fill(first, true));
    fill(admission.accountOf("second"), true);

    assertThat(fill(first, true)).isEqualTo(100);
  }

  @Test
  void theConnectionsOfAnAddressHaveOneAccount() {
    assertThat(admission.accountOf(ApiServer.addressIn("ward@127.0.0.2:4000")))
        .isSameAs(admission.accountOf(ApiServer.addressIn("127.0.0.2:4001")))
        .isSameAs(admission.accountOf("127.0.0.2"));
  }

  private static int fill(Admission.Account account, boolean mayWait) {
    int bytes = 0;
    while (account.tryTake(1, mayWait)) {
      bytes++;
    }
    return bytes;
  }
}
