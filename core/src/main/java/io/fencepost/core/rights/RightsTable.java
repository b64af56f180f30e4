package io.fencepost.core.rights;

import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Sender;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the rule of an access list that fits a caller. */
public final class RightsTable {
  private final AccessList list;
  private final Map<String, Rights> byName = new HashMap<>();

  /**
   * @param databases the names of those whose parts an answer may have to call hidden
   */
  public RightsTable(AccessList list, List<String> databases) {
    this.list = list;
    list.getRulesList().forEach(rule -> byName.put(rule.getName(), new Rights(rule, databases)));
  }

  public AccessList list() {
    return list;
  }

  /** A request without a sender is a node's own, or came to a port without TLS. */
  public Rights of(Request request) {
    return request.hasSender() ? of(request.getSender()) : Rights.ALL;
  }

  public Rights of(Sender sender) {
    if (byName.isEmpty() || sender.getRole() == Sender.Role.NODE) {
      return Rights.ALL;
    }
    Rights own = sender.getName().equals(Rights.ANY) ? null : byName.get(sender.getName());
    if (own != null) {
      return own;
    }
    return sender.getRole() == Sender.Role.OPERATOR
        ? Rights.ALL
        : byName.getOrDefault(Rights.ANY, Rights.ALL);
  }

  public PartFilter filterFor(Request request) {
    return PartFilter.of(request, of(request));
  }
}
