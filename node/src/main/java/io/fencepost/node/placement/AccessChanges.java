package io.fencepost.node.placement;

import com.google.common.base.CharMatcher;
import io.fencepost.core.rights.Rights;
import io.fencepost.core.rights.RightsTable;
import io.fencepost.protocol.AccessChange;
import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.AccessRule;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PartRights;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Changes the charter's access list, or throws a {@link Refusal}. Whoever asks must have every
 * right both before and after, so one such party always remains, even if two ask at once.
 */
public final class AccessChanges {
  private static final int MAX_NAME_CHARS = 256;

  /** The list is in every charter, and in each shard's snapshots. */
  private static final int MAX_LIST_BYTES = 256 << 10;

  private AccessChanges() {}

  public static boolean limits(AccessChange.Kind kind) {
    return kind == AccessChange.Kind.SET || kind == AccessChange.Kind.DENY;
  }

  static Charter grant(Charter charter, AccessChange wish) {
    checkName(wish.getName());
    if (limits(wish.getKind()) && !wish.hasSender()) {
      throw new Refusal(
          "These nodes have no TLS, so they cannot tell their callers apart. See docs/security.md.");
    }
    if (limitsSender(charter.getAccess(), wish)) {
      throw new Refusal("Another operator has just limited your certificate.");
    }
    Map<String, AccessRule> rules = new TreeMap<>();
    charter.getAccess().getRulesList().forEach(rule -> rules.put(rule.getName(), rule));
    AccessRule.Builder rule =
        rules.getOrDefault(wish.getName(), AccessRule.getDefaultInstance()).toBuilder();
    switch (wish.getKind()) {
      case SET -> rule.setParts(checked(wish.getParts(), charter));
      case DENY -> rule.setDenied(true);
      case ALLOW -> rule.clearDenied();
      case CLEAR -> rule.clear();
      case UNRECOGNIZED ->
          throw new Refusal("This node does not know that wish. Upgrade all the nodes first.");
    }
    rules.put(wish.getName(), rule.setName(wish.getName()).build());
    rules.values().removeIf(it -> !it.hasParts() && !it.getDenied());
    AccessList next = AccessList.newBuilder().addAllRules(rules.values()).build();
    if (limitsSender(next, wish)) {
      throw new Refusal(
          "That is the name in your own certificate, which could then run no command. If you mean it, have another operator do it.");
    } else if (next.getSerializedSize() > MAX_LIST_BYTES
        && wish.getKind() == AccessChange.Kind.SET) {
      throw new Refusal(
          "The access list would be over 256 KiB. Let certificates share a name, or clear the names that are out of use.");
    }
    return next.equals(charter.getAccess())
        ? charter
        : charter.toBuilder()
            .setAccess(next)
            .setDatabasesVersion(charter.getDatabasesVersion() + 1)
            .build();
  }

  private static boolean limitsSender(AccessList access, AccessChange wish) {
    return wish.hasSender() && new RightsTable(access, List.of()).of(wish.getSender()).isLimited();
  }

  private static void checkName(String name) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_CHARS
        || CharMatcher.javaIsoControl().matchesAnyOf(name)) {
      throw new Refusal(
          "Give a certificate's CN, of 1 to %d characters and without control characters.",
          MAX_NAME_CHARS);
    }
  }

  private static PartRights checked(PartRights wish, Charter charter) {
    return PartRights.newBuilder()
        .addAllRead(checked(wish.getReadList(), charter))
        .addAllWrite(checked(wish.getWriteList(), charter))
        .build();
  }

  private static List<String> checked(List<String> databases, Charter charter) {
    for (String name : databases) {
      if (!name.equals(Rights.ANY)
          && charter.getDatabasesList().stream().noneMatch(it -> it.getName().equals(name))) {
        throw new Refusal("No database is called %s. See `fencepost database list`.", name);
      }
    }
    return databases.stream().sorted().distinct().toList();
  }
}
