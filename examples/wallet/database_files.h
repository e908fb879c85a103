#pragma once

#include <array>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "error.h"

// The operations on a database's files that SQLite does not provide.

namespace rwal::wallet {

/// Opens `path`, and locks the file until it is closed. If it is absent, creates it with access for its owner
/// only. Fails with kAlreadyExists if it is locked.
Result<std::shared_ptr<std::FILE>> lock_private_file(const std::string& path);

/// Returns true if `path` is not in WAL mode, but has a write-ahead log. That log is left from a database
/// that a copy has replaced, and SQLite would apply it to the copy. `path` must not be a symbolic link.
bool has_foreign_wal(const std::string& path);

/// Returns false for a copy that `rwal-wallet seed` made. Takes an open `file`, because to close another
/// descriptor would release SQLite's locks.
bool is_in_wal_mode(std::FILE* file);

/// Returns the modification times of the database `path` and of its write-ahead log. An absent file has the
/// minimum time.
std::array<std::filesystem::file_time_type, 2> read_modification_times(const std::string& path);

/// Returns the inode numbers of the database `path` and of its write-ahead log. An absent file has zero.
std::array<uint64_t, 2> read_inode_numbers(const std::string& path);

/// Makes the file `path` and the entries of its directory durable.
Result<void> sync_file_and_directory(const std::string& path);

/// Calls `write_file` with the path of an empty file, and then durably renames that to `path`, which must be
/// absent or empty. An incomplete file at `path` would open as a wallet without a checkpoint.
/// Fails with kInvalidArgument if that would overwrite or remove `source_path`, which `write_file` reads.
Result<void> create_database_atomically(const std::string& path, const std::string& source_path,
                                        const std::function<Result<void>(const std::string&)>& write_file);

}  // namespace rwal::wallet
