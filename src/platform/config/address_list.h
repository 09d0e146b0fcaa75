// Lists of servers: one `ADDRESS [domain=NAME] [weight=GIB]` per line or per command-line argument.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "cluster_map/server_specification.h"
#include "common/result.h"
#include "runtime/network.h"

namespace hlfs {

inline constexpr uint16_t kDefaultPort = 7460;

// Accepts "host", "host:port", "[IPv6]" and "[IPv6]:port". Returns "host:port", in lower case. Numbers are decimal.
Result<Address> parse_address(std::string_view text);
// Accepts "host:port", and "port" for loopback.
Result<Address> parse_http_address(std::string_view text);
// Accepts printable ASCII without spaces.
Status check_failure_domain(std::string_view name);

// Fields are separated by white space, commas or semicolons. Errors name `source_name` and the line.
Result<std::vector<ServerSpecification>> parse_address_list(std::string_view text, std::string_view source_name);
Result<std::vector<ServerSpecification>> read_address_list(const std::filesystem::path& path);

}  // namespace hlfs
