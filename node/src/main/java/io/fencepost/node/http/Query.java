package io.fencepost.node.http;

import com.google.common.base.Splitter;
import com.linecorp.armeria.common.QueryParams;
import io.fencepost.protocol.PartNames;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** What follows the question mark of an entity's path, read strictly. */
record Query(boolean allowsUnknownParts, Optional<PartNames> only) {
  private static final Set<String> NAMES = Set.of(Body.ALLOW_UNKNOWN_PARTS, Body.ONLY);

  static Query parse(String rawPath) {
    int start = rawPath.indexOf('?') + 1;
    if (start == 0 || start == rawPath.length()) {
      return new Query(false, Optional.empty());
    }
    QueryParams parameters = QueryParams.fromQueryString(rawPath.substring(start));
    if (parameters.isEmpty()
        || !NAMES.containsAll(parameters.names())
        || parameters.names().size() < parameters.size()) {
      throw Problem.invalid(
          "A query takes only %s and %s, each once. Write a ? in a key as %%3F."
              .formatted(Body.ALLOW_UNKNOWN_PARTS, Body.ONLY));
    }
    String allows = parameters.get(Body.ALLOW_UNKNOWN_PARTS, "false");
    if (!allows.equals("true") && !allows.equals("false")) {
      throw Problem.invalid("%s must be true or false.".formatted(Body.ALLOW_UNKNOWN_PARTS));
    }
    return new Query(
        allows.equals("true"), Optional.ofNullable(parameters.get(Body.ONLY)).map(Query::namesIn));
  }

  private static PartNames namesIn(String list) {
    Set<String> names = new LinkedHashSet<>(Splitter.on(',').omitEmptyStrings().splitToList(list));
    return PartNames.newBuilder().addAllDatabases(names).build();
  }
}
