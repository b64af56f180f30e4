package io.fencepost.node.http;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.fencepost.node.routing.MadeUpKeys;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Renew;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Update;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns an HTTP request into the protocol's, or throws the {@link Problem} with it. */
public final class EntityRequests {

  /** A proxy that compresses an answer marks its tag as weak, but the version is as exact. */
  private static final Pattern ENTITY_TAG = Pattern.compile("(?:W/(?=\"))?(\"?)(\\d{1,16})\\1");

  /** One of the preferences of RFC 7240, which come with commas between them. */
  private static final Pattern MINIMAL =
      Pattern.compile("(?i)(^|,)\\s*+return\\s*+=\\s*+(minimal|\"minimal\")\\s*+($|[,;])");

  private static final Set<String> ACTIONS = Set.of("lock", "commit", "renew", "release", "await");

  private EntityRequests() {}

  /** A patch without an Idempotency-Key is left without an identity. */
  public static EntityCall parse(String rawPath, RequestHeaders headers, byte[] body) {
    EntityPath path = EntityPath.parse(rawPath);
    Request.Builder request = Request.newBuilder().setId(1).setEntity(path.key());
    refuseOtherConditions(headers);
    header(headers, "Fencepost-Actor").map(EntityRequests::asText).ifPresent(request::setActor);
    Query query = Query.parse(rawPath);
    request.setAllowUnknownParts(query.allowsUnknownParts());
    boolean isRead = headers.method() == HttpMethod.GET || headers.method() == HttpMethod.HEAD;
    if (query.only().isPresent() && !isRead) {
      throw Problem.invalid("A lock or a patch has \"only\" in its body, and not in its query.");
    }
    if (path.action().isEmpty()) {
      return switch (headers.method()) {
        case GET, HEAD -> {
          Read.Builder read = Read.newBuilder();
          query.only().ifPresent(read::setOnly);
          yield EntityCall.of(request.setRead(read));
        }
        case PATCH -> {
          Body patch = withFlag(request, body, "parts", "events", "wait_for", "wait_ms", Body.ONLY);
          yield write(request.setPatch(patch(headers, patch)), patch);
        }
        case DELETE -> deletion(request, headers, body);
        default -> throw Problem.wrongMethod("GET, HEAD, PATCH, DELETE");
      };
    }
    if (headers.method() != HttpMethod.POST && ACTIONS.contains(path.action().get())) {
      throw Problem.wrongMethod("POST");
    }
    switch (path.action().get()) {
      case "lock" ->
          request.setLock(
              lock(headers, withFlag(request, body, "lease_ms", "wait_ms", "wait_for", Body.ONLY)));
      case "commit" -> {
        Body commit = Body.parse(body, "token", "parts", "events", "wait_for", "wait_ms");
        return write(request.setCommit(commit(commit)), commit);
      }
      case "renew" ->
          request.setRenew(Renew.newBuilder().setToken(token(Body.parse(body, "token"))));
      case "release" ->
          request.setRelease(Release.newBuilder().setToken(token(Body.parse(body, "token"))));
      case "await" -> request.setAwait(await(Body.parse(body, "version", "wait_for", "wait_ms")));
      default -> throw Problem.unknownPath();
    }
    return EntityCall.of(request);
  }

  private static EntityCall deletion(Request.Builder request, RequestHeaders headers, byte[] body) {
    if (body.length > 0) {
      throw Problem.invalid("A DELETE has no body.");
    }
    return EntityCall.of(
        request.setPatch(withHeaders(Patch.newBuilder().setDeletesAll(true), headers)));
  }

  private static EntityCall write(Request.Builder request, Body body) {
    Await wait = waitIn(body).build();
    if (wait.getWaitForCount() == 0 && wait.hasWaitMs()) {
      throw Problem.invalid(
          "On a write, \"wait_ms\" is the wait for delivery, and needs \"wait_for\".");
    }
    return new EntityCall(
        request.addAllThenWaitsFor(wait.getWaitForList()).build(),
        Optional.of(wait).filter(it -> it.getWaitForCount() > 0));
  }

  private static Await.Builder await(Body body) {
    return waitIn(body)
        .setVersion(
            body.number("version", 0, Limits.TOKEN_LIMIT - 1)
                .orElseThrow(
                    () ->
                        Problem.invalid(
                            "\"version\" is missing. Send the one that the write gave.")));
  }

  private static Await.Builder waitIn(Body body) {
    Await.Builder wait = Await.newBuilder().addAllWaitFor(body.waitedFor());
    body.number("wait_ms", 0, Limits.MAX_WAIT_MILLIS)
        .ifPresent(millis -> wait.setWaitMs((int) millis));
    return wait;
  }

  /** Whoever states a condition counts on it, so one that would not be checked is refused. */
  private static void refuseOtherConditions(RequestHeaders headers) {
    Set<String> known =
        switch (headers.method()) {
          case PATCH, DELETE -> Set.of("if-match");
          // These only allow a shorter answer, and caches send them unasked.
          case GET, HEAD -> Set.of("if-none-match", "if-modified-since");
          default -> Set.of();
        };
    for (AsciiString name : headers.names()) {
      if (name.startsWith("if-") && !known.contains(name.toString())) {
        throw Problem.invalid(
            "The only condition is If-Match, on a PATCH or DELETE, where \"0\" demands a new entity. A commit's condition is its token.");
      }
    }
  }

  /** Reads a body that may allow unknown parts, as the query may. */
  private static Body withFlag(Request.Builder request, byte[] bytes, String... fields) {
    Body body = Body.parse(bytes, ObjectArrays.concat(fields, Body.ALLOW_UNKNOWN_PARTS));
    if (body.allowsUnknownParts()) {
      request.setAllowUnknownParts(true);
    }
    return body;
  }

  private static Lock lock(RequestHeaders headers, Body body) {
    Lock.Builder lock = Lock.newBuilder().addAllWaitFor(body.waitedFor());
    header(headers, "Fencepost-Client")
        .filter(name -> !name.isEmpty())
        .map(name -> Hashing.farmHashFingerprint64().hashUnencodedChars(name).asLong())
        .ifPresent(lock::setClient);
    body.number("lease_ms", Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS)
        .ifPresent(millis -> lock.setLeaseMs((int) millis));
    body.number("wait_ms", 0, Limits.MAX_WAIT_MILLIS)
        .ifPresent(millis -> lock.setWaitMs((int) millis));
    body.only().ifPresent(lock::setOnly);
    return lock.build();
  }

  private static Commit commit(Body body) {
    return Commit.newBuilder()
        .setToken(token(body))
        .addUpdates(Update.newBuilder().addAllParts(body.parts()).addAllEvents(body.events()))
        .build();
  }

  private static long token(Body body) {
    return body.number("token", 1, Limits.TOKEN_LIMIT - 1)
        .orElseThrow(() -> Problem.invalid("\"token\" is missing. Send the one that lock gave."));
  }

  private static Patch patch(RequestHeaders headers, Body body) {
    if (body.parts().stream()
        .anyMatch(it -> it.getValue().isEmpty() || it.getValue().byteAt(0) != '[')) {
      throw Problem.invalid("Each part of a patch must be an array of operations.");
    }
    Patch.Builder patch =
        Patch.newBuilder()
            .addAllParts(body.parts())
            .addAllEvents(body.events())
            .setReturnParts(!prefersNoParts(headers));
    body.only().filter(it -> patch.getReturnParts()).ifPresent(patch::setOnly);
    return withHeaders(patch, headers);
  }

  private static Patch withHeaders(Patch.Builder patch, RequestHeaders headers) {
    header(headers, "Idempotency-Key")
        .map(EntityRequests::checkedKey)
        .ifPresent(key -> MadeUpKeys.identify(patch, key));
    header(headers, "If-Match").map(EntityRequests::version).ifPresent(patch::setIfVersion);
    return patch.build();
  }

  private static boolean prefersNoParts(RequestHeaders headers) {
    return headers.getAll(HttpHeaderNames.PREFER).stream().anyMatch(MINIMAL.asPredicate());
  }

  private static Optional<String> header(RequestHeaders headers, String name) {
    List<String> values = headers.getAll(HttpHeaderNames.of(name));
    if (values.size() > 1) {
      throw Problem.invalid("Send the header %s only once.".formatted(name));
    }
    return values.stream().findFirst();
  }

  /** A header arrives with a character for each byte. Clients send UTF-8, or else Latin-1. */
  private static String asText(String header) {
    byte[] bytes = header.getBytes(StandardCharsets.ISO_8859_1);
    return Utf8.isWellFormed(bytes) ? new String(bytes, StandardCharsets.UTF_8) : header;
  }

  private static String checkedKey(String key) {
    if (key.isEmpty() || key.length() > Limits.MAX_IDEMPOTENCY_KEY_BYTES) {
      throw Problem.invalid(
          "An Idempotency-Key has 1 to %d bytes.".formatted(Limits.MAX_IDEMPOTENCY_KEY_BYTES));
    }
    // Some clients send a header as UTF-8 and some as Latin-1, so one key would become two.
    if (!CharMatcher.ascii().matchesAllOf(key)) {
      throw Problem.invalid("Over HTTP, an Idempotency-Key must be ASCII.");
    }
    return key;
  }

  private static long version(String entityTag) {
    Matcher matcher = ENTITY_TAG.matcher(entityTag);
    if (!matcher.matches()) {
      throw Problem.invalid(
          "If-Match takes one version as the ETag gives it, such as \"42\", or \"0\" for a new entity.");
    }
    return Long.parseLong(matcher.group(2));
  }
}
