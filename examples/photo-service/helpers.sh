# Processes and checks for the script run, which sources this file.

pids=()

# start_process NAME COMMAND... runs COMMAND until the script exits, with its output in NAME.log.
start_process() {
  "${@:2}" >"$1.log" 2>&1 &
  pids+=($!)
}

# exec_as NAME COMMAND... replaces the shell by COMMAND, which gets the credentials in NAME.env and not the cluster's.
exec_as() {
  local variables
  read -rd "" -a variables <"$1.env" || true # The status is 1 at the end of the file.
  exec env -u ZALSTORE_CLUSTER "${variables[@]}" "${@:2}"
}

run_as() {
  (exec_as "$@")
}

# clean_up DIRECTORY is the exit trap. After a failure it prints the end of each log.
clean_up() {
  (($? == 0)) || tail -n 20 "$1"/*.log >&2 || true
  ((${#pids[@]} == 0)) || kill "${pids[@]}" || true
  wait
  rm -rf "$1"
}

print_step() {
  printf '\n== %s\n' "$1"
}

# expect_output PATTERN COMMAND... fails unless COMMAND succeeds and its output matches the shell pattern.
expect_output() {
  local actual
  actual=$("${@:2}") && [[ $actual == $1 ]] && return
  echo "${*:2}: printed '$actual', expected success and '$1'" >&2
  return 1
}

# expect_error TEXT COMMAND... fails unless COMMAND fails with a message that contains TEXT.
expect_error() {
  local actual
  ! actual=$("${@:2}" 2>&1) && [[ $actual == *"$1"* ]] && return
  echo "${*:2}: printed '$actual', expected the error '$1'" >&2
  return 1
}

# expect_content FILE COMMAND... fails unless COMMAND prints the bytes of FILE.
expect_content() {
  "${@:2}" | cmp - "$1"
}

# wait_until COMMAND... repeats COMMAND until it succeeds, for up to 2 minutes.
wait_until() {
  local deadline=$((SECONDS + 120))
  while ((SECONDS < deadline)); do
    "$@" &>/dev/null && return
    sleep 0.2
  done
  "$@"
}

# get_status CURL_ARGUMENT... prints the HTTP status code of a request.
get_status() {
  curl --silent --output /dev/null --write-out '%{http_code}' "$@"
}
