/* A reactor that answers a line of SQL as SQLite's shell does, from the same source of SQLite. */
#include <stdio.h>

#include "sqlite3.h"
#include "statite.h"

static sqlite3 *database;

static int print_row(void *unused, int columns, char **values, char **names) {
    char row[100];
    return statite_broadcast(row, snprintf(row, sizeof row, "%s\n", values[0]));
}

void statite_start(size_t len) { sqlite3_open(":memory:", &database); }

void statite_input(uint32_t client, size_t len) {
    static char sql[STATITE_MAX_PAYLOAD + 1];
    sql[statite_payload(sql, len)] = 0;
    sqlite3_exec(database, sql, print_row, NULL, NULL);
}
