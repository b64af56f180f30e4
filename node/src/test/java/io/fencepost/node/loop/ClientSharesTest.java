package io.fencepost.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientSharesTest {
  @Test
  void loopsThatLeadAlikeGetEqualShares() {
    assertThat(percentsWith(0, 0, 0, 0)).containsExactly(25, 25, 25, 25);
    assertThat(percentsWith(2, 2)).containsExactly(50, 50);
    assertThat(percentsWith(8)).containsExactly(100);
  }

  @Test
  void aLoopThatLeadsGetsFewerClients() {
    assertThat(percentsWith(1, 0, 1)).containsExactly(20, 60, 20);
    assertThat(percentsWith(0, 1, 1, 0)).containsExactly(45, 5, 5, 45);
  }

  @Test
  void aLoopThatIsFullWithItsLeadsGetsNone() {
    assertThat(percentsWith(0, 0, 2)).containsExactly(50, 50, 0);
    assertThat(percentsWith(2, 0, 0)).containsExactly(0, 50, 50);
  }

  private static int[] percentsWith(int... leads) {
    ClientShares shares = new ClientShares(leads.length);
    for (int loop = 0; loop < leads.length; loop++) {
      shares.addLeads(loop, leads[loop]);
    }
    int[] percents = new int[leads.length];
    for (int place = 0; place < 100; place++) {
      percents[shares.loopAt((place + 0.5) / 100)]++;
    }
    return percents;
  }
}
