package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.AccessChange;
import io.fencepost.protocol.AccessChange.Kind;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Sender;
import org.junit.jupiter.api.Test;

class AccessChangesTest {
  private Charter charter =
      Charter.newBuilder().addDatabases(Database.newBuilder().setId(1).setName("lab")).build();

  @Test
  void ofTwoOperatorsWhoDenyEachOtherOrThemselvesOneRemains() {
    assertRefused(wish("alice", Kind.DENY, "alice"), "your own certificate");
    assertRefused(wish("alice", Kind.SET, "alice"), "your own certificate");
    grant(wish("alice", Kind.DENY, "*"));
    grant(wish("alice", Kind.DENY, "bob"));

    assertRefused(wish("bob", Kind.DENY, "alice"), "just limited");
    assertRefused(wish("bob", Kind.CLEAR, "bob"), "just limited");
  }

  @Test
  void newLimitsLeaveADenialAndItsEndLeavesTheLimits() {
    grant(wish("alice", Kind.DENY, "feed"));
    grant(reading("lab"));
    assertThat(charter.getAccess().getRules(0).getDenied()).isTrue();

    grant(wish("alice", Kind.ALLOW, "feed"));
    grant(reading("lab"));
    assertThat(charter.getAccess().getRules(0).getDenied()).isFalse();
    assertThat(charter.getAccess().getRules(0).getParts().getReadList()).containsExactly("lab");

    grant(wish("alice", Kind.CLEAR, "feed"));
    assertThat(charter.getAccess().getRulesList()).isEmpty();
    assertThat(charter.getDatabasesVersion()).as("a repeat ends no reign").isEqualTo(4);
  }

  @Test
  void aRuleThatCouldNotWorkIsRefused() {
    assertRefused(reading("labs"), "No database is called labs");
    assertRefused(reading("lab").clearSender(), "no TLS");
    assertRefused(wish("alice", Kind.DENY, ""), "CN");
  }

  private void grant(AccessChange.Builder wish) {
    charter = AccessChanges.grant(charter, wish.build());
  }

  private void assertRefused(AccessChange.Builder wish, String why) {
    assertThatThrownBy(() -> grant(wish)).isInstanceOf(Refusal.class).hasMessageContaining(why);
  }

  private static AccessChange.Builder reading(String database) {
    AccessChange.Builder wish = wish("alice", Kind.SET, "feed");
    wish.getPartsBuilder().addRead(database);
    return wish;
  }

  private static AccessChange.Builder wish(String operator, Kind kind, String name) {
    return AccessChange.newBuilder()
        .setSender(Sender.newBuilder().setName(operator).setRole(Sender.Role.OPERATOR))
        .setKind(kind)
        .setName(name);
  }
}
