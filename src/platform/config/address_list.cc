#include "config/address_list.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <limits>

#include "config/text_file.h"

namespace hlfs {
namespace {

constexpr auto kInvalid = ErrorCode::kInvalidArgument;

bool is_valid_host(std::string_view host) {
  if (host.size() > 2 && host.front() == '[' && host.back() == ']') {
    return boost::all(host.substr(1, host.size() - 2), boost::is_xdigit() || boost::is_any_of(":."));
  }
  return !host.empty() && boost::all(host, boost::is_alnum() || boost::is_any_of(".-_"));
}

// getaddrinfo() reads "010.0.0.1" as 8.0.0.1, and also accepts "10.1" and "0xa.0.0.1". A member's address must keep its
// spelling, so this rewrites only the numbers that getaddrinfo() would misread.
Result<std::string> normalize_host(const std::string& host) {
  if (in_addr ignored{}; inet_aton(host.c_str(), &ignored) == 0 && !boost::all(host, boost::is_any_of("0123456789."))) {
    return host;
  }
  std::vector<std::string> numbers;
  boost::split(numbers, host, boost::is_any_of("."));
  for (std::string& number : numbers) {
    const std::optional<uint64_t> value = parse_unsigned(number);
    if (numbers.size() != 4 || !value || *value > 255) {
      return make_error(kInvalid, "IPv4 address '{}' does not consist of four decimal numbers from 0 to 255", host);
    }
    if (*value >= 8) number = std::to_string(*value);
  }
  return boost::join(numbers, ".");
}

Status parse_attribute(const std::string& field, ServerSpecification& server) {
  const size_t separator = field.find('=');
  const std::string key = boost::to_lower_copy(field.substr(0, separator));
  const std::string value = separator == std::string::npos ? "" : field.substr(separator + 1);
  if ((key == "domain" && !server.failure_domain.empty()) || (key == "weight" && server.weight != 0)) {
    return make_error(kInvalid, "{} is set twice", key);
  }
  if (key == "domain") {
    HLFS_TRY(check_failure_domain(value));
    server.failure_domain = value;
  } else if (key == "weight") {
    server.weight = parse_unsigned(value).value_or(0);
    if (server.weight == 0) return make_error(kInvalid, "weight '{}' is not a positive integer (GiB)", value);
  } else {
    return make_error(kInvalid, "field '{}' is neither domain=NAME nor weight=GIB; write one server per line", field);
  }
  return {};
}

Status append_server(const std::vector<std::string>& fields, std::vector<ServerSpecification>& servers) {
  ServerSpecification server;
  HLFS_TRY_ASSIGN(server.address, parse_address(fields.front()));
  for (size_t index = 1; index < fields.size(); ++index) HLFS_TRY(parse_attribute(fields[index], server));
  if (std::ranges::count(servers, server.address, &ServerSpecification::address) != 0) {
    return make_error(kInvalid, "address {} is listed twice", server.address);
  }
  servers.push_back(std::move(server));
  return {};
}

}  // namespace

Result<Address> parse_address(std::string_view text) {
  const size_t separator = text.ends_with(']') ? std::string_view::npos : text.rfind(':');
  std::string host = boost::to_lower_copy(std::string(text.substr(0, separator)));
  if (!is_valid_host(host)) return make_error(kInvalid, "address '{}' is not of the form HOST or HOST:PORT", text);
  HLFS_TRY_ASSIGN(host, normalize_host(host));
  if (separator == std::string_view::npos) return fmt::format("{}:{}", host, kDefaultPort);
  const uint64_t port = parse_unsigned(text.substr(separator + 1)).value_or(0);
  if (port == 0 || port > std::numeric_limits<uint16_t>::max()) {
    return make_error(kInvalid, "the port of address '{}' is not a number from 1 to 65535", text);
  }
  return fmt::format("{}:{}", host, port);
}

Result<Address> parse_http_address(std::string_view text) {
  if (parse_unsigned(text)) return parse_address(fmt::format("127.0.0.1:{}", text));
  if (text.find(':') == std::string_view::npos || text.ends_with(']')) {
    return make_error(kInvalid, "address '{}' is not of the form PORT or HOST:PORT", text);
  }
  return parse_address(text);
}

Status check_failure_domain(std::string_view name) {
  if (!name.empty() && boost::all(name, boost::is_graph())) return {};
  return make_error(kInvalid, "failure domain '{}' is not one word of printable ASCII", name);
}

Result<std::vector<ServerSpecification>> parse_address_list(std::string_view text, std::string_view source_name) {
  std::vector<ServerSpecification> servers;
  for (const TextLine& line : split_lines(text)) {
    const std::vector<std::string> fields = split_fields(line.text);
    if (fields.empty()) continue;
    if (const Status status = append_server(fields, servers); !status) {
      return make_line_error(source_name, line, status.error());
    }
  }
  return servers;
}

Result<std::vector<ServerSpecification>> read_address_list(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(const std::string text, read_text_file(path));
  return parse_address_list(text, path.string());
}

}  // namespace hlfs
