package io.fencepost.node.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.core.state.Formats;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.SplitWish;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NodeChangesTest {
  private final PaperCluster cluster = new PaperCluster(4, 4, 0, 1);

  @Test
  void addsOnlyAnEmptyNodeWithANameAndAddressesOfItsOwn() {
    refuses(change().setAdd("nowhere:1"), "No node answers at nowhere:1");
    refuses(change().setAdd("nowhere"), "not an address");
    refusesNewcomer(it -> it.getMemberBuilder().setName("n0"), "already called n0");
    refusesNewcomer(it -> it.getMemberBuilder().setReplicationAddress("n1:2"), "the member n1");
    refusesNewcomer(it -> it.getMemberBuilder().setAddress("other:1"), "its address as other:1");
    refusesNewcomer(it -> it.setCharter(Charter.newBuilder().setClusterId("x")), "to cluster x");
    refusesNewcomer(it -> it.setRequiredClusterId("y"), "belongs to cluster y");
    refusesNewcomer(it -> it.setHoldsUnknownData(true), "holds data");
  }

  @Test
  void removesOnlyANodeThatHoldsNothingAndNeverUsesItsNameAgain() {
    refuses(change().setRemove("n3"), "Drain it first");
    cluster.wish(change().setDrain("n3"));
    refuses(change().setRemove("n3"), "Wait until they have moved");

    cluster.settle();
    cluster.wish(change().setRemove("n3"));

    refuses(change().setAdd("n3:1"), "no name is used twice");
    refuses(change().setUndrain("n3"), "No member is called n3");
  }

  @Test
  void keepsThreeActiveNodes() {
    cluster.wish(change().setDrain("n3"));
    cluster.kill("n1");

    refuses(change().setDrain("n0"), "Add a node first");
    refuses(change().setDeclareGone("n1"), "Add a node first");
  }

  @Test
  void declaresGoneNoNodeThatAnswersOrThatAMajorityNeeds() {
    refuses(change().setDeclareGone("n0"), "n0 answers");
    cluster.kill("n0");
    cluster.kill("n1");

    refuses(change().setDeclareGone("n0"), "A majority of shard 0 needs n0");
  }

  @Test
  void aNodeCannotReplaceItselfNorComeBackOnceGone() {
    PlacementChange.Builder replace = change();
    replace.getReplaceBuilder().setOldName("n0").setNewAddress("n0:1");
    refuses(replace, "cannot take the place of n0");

    cluster.kill("n0");
    cluster.wish(change().setDeclareGone("n0"));
    refuses(change().setUndrain("n0"), "for good");
  }

  @Test
  void aRepeatedReplaceDeclaresGoneANodeThatHasDiedSinceAndNoOther() {
    PlacementChange.Builder replace = change();
    replace.getReplaceBuilder().setOldName("n0").setNewAddress(cluster.start().getAddress());
    cluster.wish(replace);
    cluster.wish(replace);
    assertThat(Layouts.isGone(cluster.charter, "n0")).isFalse();

    cluster.kill("n0");
    cluster.wish(replace);

    assertThat(Layouts.isGone(cluster.charter, "n0")).as("whether it is gone").isTrue();
    cluster.wish(replace);
    cluster.settle();
    assertThat(cluster.charter.getRemovedList()).containsExactly("n0");
  }

  @Test
  void aRepeatedSplitSplitsOnce() {
    long until = cluster.charter.getShards(0).getRange().getUntil();
    PlacementChange.Builder split = change().setSplit(SplitWish.newBuilder().setUntil(until));

    cluster.wish(split);
    cluster.settle();
    cluster.wish(split);
    cluster.settle();

    assertThat(cluster.charter.getShardsCount()).isEqualTo(5);
    refuses(change().setSplit(SplitWish.newBuilder().setShard(Placement.GROUP)), "no shard");
    refuses(change(), "does not know that wish");
  }

  private void refusesNewcomer(Consumer<Identity.Builder> flaw, String reason) {
    Identity.Builder node =
        Identity.newBuilder().setMember(cluster.start()).setFormat(Formats.NEWEST);
    String address = node.getMember().getAddress();
    flaw.accept(node);
    cluster.answers.put(address, node.build());
    refuses(change().setAdd(address), reason);
  }

  private void refuses(PlacementChange.Builder change, String reason) {
    assertThatThrownBy(
            () -> {
              NodeChanges.addressesToAsk(cluster.charter, change.build());
              cluster.wish(change);
            })
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(reason);
  }

  private static PlacementChange.Builder change() {
    return PlacementChange.newBuilder();
  }
}
