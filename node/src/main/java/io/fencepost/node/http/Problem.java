package io.fencepost.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import java.util.Map;

/** An error that is answered with an RFC 9457 problem document. It never quotes a part's value. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final MediaType PROBLEM_JSON = MediaType.create("application", "problem+json");

  private final int status;
  private final String code;
  private final String allowedMethods;

  Problem(HttpStatus status, String code, String detail) {
    this(status, code, detail, "");
  }

  private Problem(HttpStatus status, String code, String detail, String allowedMethods) {
    super(detail, null, false, false);
    this.status = status.code();
    this.code = code;
    this.allowedMethods = allowedMethods;
  }

  public static Problem of(Failure failure) {
    return of(failure.getCode(), failure.getDetail());
  }

  public static Problem of(Code code, String detail) {
    return switch (code) {
      case INVALID, UNKNOWN_DATABASE -> new Problem(HttpStatus.BAD_REQUEST, code.name(), detail);
      case FORBIDDEN -> new Problem(HttpStatus.FORBIDDEN, code.name(), detail);
      case TOO_LARGE -> new Problem(HttpStatus.REQUEST_ENTITY_TOO_LARGE, code.name(), detail);
      case FENCED, LOCK_TIMEOUT, UNKNOWN_PART ->
          new Problem(HttpStatus.CONFLICT, code.name(), detail);
      case PRECONDITION_FAILED -> new Problem(HttpStatus.PRECONDITION_FAILED, code.name(), detail);
      case REQUEST_REUSED -> new Problem(HttpStatus.UNPROCESSABLE_ENTITY, code.name(), detail);
      case BUSY, BACKLOG_FULL -> new Problem(HttpStatus.TOO_MANY_REQUESTS, code.name(), detail);
      case NO_QUORUM, NOT_LEADER ->
          new Problem(HttpStatus.SERVICE_UNAVAILABLE, Code.NO_QUORUM.name(), detail);
      case OUTCOME_UNKNOWN, TOO_OLD, CODE_UNSPECIFIED, UNRECOGNIZED ->
          new Problem(HttpStatus.GATEWAY_TIMEOUT, Code.OUTCOME_UNKNOWN.name(), detail);
    };
  }

  static Problem invalid(String detail) {
    return of(Code.INVALID, detail);
  }

  static Problem bodyTooLarge() {
    return of(
        Code.TOO_LARGE,
        "A body may have at most %d bytes. Send less.".formatted(Limits.MAX_MESSAGE_BYTES));
  }

  static Problem unknownPath() {
    return new Problem(
        HttpStatus.NOT_FOUND,
        "UNKNOWN_PATH",
        "There is no such path. Entities are at /v1/entities/{key}, with any / in the key written as %2F.");
  }

  public static Problem wrongMethod(String allowedMethods) {
    return new Problem(
        HttpStatus.METHOD_NOT_ALLOWED,
        "METHOD_NOT_ALLOWED",
        "This path takes only %s.".formatted(allowedMethods),
        allowedMethods);
  }

  String code() {
    return code;
  }

  AggregatedHttpResponse toResponse() {
    return toResponse(Map.of());
  }

  AggregatedHttpResponse toResponse(Map<String, JsonNode> moreFields) {
    ResponseHeadersBuilder headers = ResponseHeaders.builder(status).contentType(PROBLEM_JSON);
    if (status == HttpStatus.TOO_MANY_REQUESTS.code()) {
      headers.addInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    if (!allowedMethods.isEmpty()) {
      headers.add(HttpHeaderNames.ALLOW, allowedMethods);
    }
    String document =
        JsonNodeFactory.instance
            .objectNode()
            .put("title", HttpStatus.valueOf(status).reasonPhrase())
            .put("status", status)
            .put("code", code)
            .put("detail", getMessage())
            .put("outcome", code.equals(Code.OUTCOME_UNKNOWN.name()) ? "unknown" : "refused")
            .setAll(moreFields)
            .toString();
    return AggregatedHttpResponse.of(headers.build(), HttpData.ofUtf8(document + "\n"));
  }
}
