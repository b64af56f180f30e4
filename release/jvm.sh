# shellcheck shell=bash
# Chooses the JVM's options for a command. The launchers of the sources and of a release share it.

# Has the JVM archive the classes that a node needs, which halves the time until its shards are open (journal/restart.md).
prepare_classes() { # JAVA CLASS_PATH ARCHIVE JVM_OPTION...
  local java=$1 class_path=$2 archive=$3 draft=$3.$$ said
  shift 3
  if [[ ! -w ${archive%/*} ]]; then
    echo "fencepost prepare: ${archive%/*} cannot be written. Run this as its owner." >&2
    return 1
  fi
  # The throwaway node is to meet none of the caller's certificates and notes.
  if said=$(env -u FENCEPOST_TLS -u FENCEPOST_TOKEN FENCEPOST_NOTES=off "$java" "$@" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
    "-XX:ArchiveClassesAtExit=$draft" -cp "$class_path" io.fencepost.cli.Main prepare 2>&1) && [[ -s $draft ]]; then
    chmod a+r "$draft" && sync "$draft" && mv -f "$draft" "$archive"
  else
    rm -f "$draft"
    grep -v '\[cds' <<<"$said" | tail -n 5 >&2
    echo "fencepost prepare: No classes were archived. Nodes work without that, and only start more slowly." >&2
    return 1
  fi
}

run_jvm() { # CLASS_PATH MAIN STEADY_ARGS ARGUMENT...
  local class_path=$1 main=$2 steady_args=$3 java=${JAVA_HOME:+$JAVA_HOME/bin/}java
  shift 3
  if ! command -v "$java" >/dev/null; then
    echo "fencepost: $java is missing. It needs Java 17 or later. On Debian: apt-get install default-jre-headless" >&2
    exit 1
  fi

  # Netty, protobuf and RocksDB use native code and Unsafe, of which newer JVMs warn.
  options=(--enable-native-access=ALL-UNNAMED -Dsun.misc.unsafe.memory.access=allow)
  steady=(-XX:+AlwaysPreTouch "@$steady_args")
  export GLIBC_TUNABLES=${GLIBC_TUNABLES:-glibc.malloc.hugetlb=1}
  local archive=${class_path%%/\**}/classes.jsa
  if [[ $* == prepare ]]; then
    prepare_classes "$java" "$class_path" "$archive" "${options[@]}" && echo "Nodes now start from $archive."
    exit
  elif [[ ${1:-} == bench && ! -e $archive && " $* " == *.json\ * && " $* " != *\ --nodes[\ =]* ]]; then
    # Its nodes are to start as installed ones do.
    echo "Preparing the nodes' classes..." >&2
    prepare_classes "$java" "${class_path%%:*}" "$archive" "${options[@]}" || true
  fi
  # The JVM passes over an archive that another version of Java or of the jars has made. Local clusters read the variable.
  [[ ! -r $archive ]] || export FENCEPOST_CLASSES=$archive
  light=(-XX:+UseSerialGC -XX:TieredStopAtLevel=1)
  case "${1:-} ${2:-}" in
    node\ *)
      # The JVM knows a container's limit.
      options+=(-XX:MaxRAMPercentage=25 -XX:ErgoHeapSizeLimit=4g "${steady[@]}")
      options+=(-XX:+ExitOnOutOfMemoryError)
      [[ ! -r $archive ]] || options+=("-XX:SharedArchiveFile=$archive")
      ;;
    store\ serve) options+=(-Xms96m -Xmn64m -Xmx256m "${light[@]}" -XX:+ExitOnOutOfMemoryError) ;;
    bench\ *)
      # A history is kept outside the heap.
      memory_mb=$(awk '/^MemTotal/ { print int($2 / 1024) }' /proc/meminfo)
      heap_mb=$((memory_mb / 8 < 8192 ? memory_mb / 8 : 8192))
      options+=("-Xmx${heap_mb}m" "-XX:MaxDirectMemorySize=$((memory_mb / 2))m" "${steady[@]}")
      # One process stands for hundreds of application servers. On a large machine it has a core for each thread.
      cores=$(nproc)
      options+=("-Dfencepost.client.threads=$((cores < 32 ? (cores + 2) / 3 : cores / 4 - 1))")
      ;;
    torture\ * | simulate\ *) options+=(-XX:MaxRAMPercentage=40 -XX:+UseG1GC -XX:MaxGCPauseMillis=10) ;;
    *) options+=("${light[@]}") ;;
  esac
  # The load's pauses would count against the nodes, so it takes a collector that has next to none.
  # That one's pacing would stall it (journal/pinning.md), and its barriers make compiled code large.
  # Some makers' JVMs lack it.
  shenandoah=(-XX:-UseG1GC -XX:+UseShenandoahGC -XX:+UnlockExperimentalVMOptions -XX:-ShenandoahPacing -XX:-ClassUnloading
    -XX:ShenandoahControlIntervalMin=10 -XX:ShenandoahMinFreeThreshold=25 -XX:FreqInlineSize=70 -XX:InlineSmallCode=500)
  read -ra extra_options <<<"${FENCEPOST_JAVA_OPTS:-}"
  # The JVM refuses to start with two collectors, so the caller's choice replaces ours.
  if [[ ${extra_options[*]} == *-XX:+Use*GC* ]]; then
    options+=(-XX:-UseG1GC -XX:-UseSerialGC)
  elif [[ ${1:-} == bench ]] && "$java" -Xmx16m "${shenandoah[@]}" -version &>/dev/null; then
    options+=("${shenandoah[@]}")
  fi

  # Without a locale, as under cron or systemd, the JVM loses all but ASCII from its arguments.
  case $(locale charmap 2>/dev/null) in
    '' | ANSI_X3.4-1968 | ASCII | US-ASCII) export LC_ALL=C.UTF-8 ;;
  esac

  exec "$java" -XX:+PerfDisableSharedMem "${options[@]}" "${extra_options[@]}" \
    -cp "$class_path" "$main" "$@"
}
