// Usage: client_exit_handler CONFIG_PATH atexit|direct. Uses only the C API. One call fails in main, and one
// in the cleanup function, which runs as an exit handler or is called directly.
#include <rwal/rwal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static rwal_client* client;

static void print_error(rwal_status status) {
  fprintf(stderr, "%s: %s\n", rwal_get_status_name(status), rwal_get_error_message());
}

static void close_client(void) {
  print_error(rwal_remove_consumer(client, "temporary", RWAL_DEFAULT_TIMEOUT_NS));
  rwal_close_client(client);
}

int main(int, char** argv) {
  const rwal_client_options options = {.config_path = argv[1]};
  if (rwal_connect_client(&options, RWAL_DEFAULT_TIMEOUT_NS, &client) != RWAL_OK) return 2;
  print_error(rwal_check_position(client, 1000, "00000000000000aa", RWAL_DEFAULT_TIMEOUT_NS));
  if (strcmp(argv[2], "atexit") == 0) {
    atexit(close_client);
  } else {
    close_client();
  }
}
