// Every string from the cluster reaches the document as a text node, never as markup.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;

let latestServers = [];
let selectedServerId = null;

const getElement = (id) => document.getElementById(id);
const sumField = (servers, field) => servers.reduce((total, server) => total + server[field], 0);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatPercent = (fraction) => `${Math.floor(100 * fraction)}%`;
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const unit = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  const value = bytes / 1024 ** unit;
  return `${value.toFixed(unit === 0 || value >= 100 ? 0 : 1)} ${units[unit]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const getDiskUse = (server) => (server.capacity_bytes ? 1 - server.available_bytes / server.capacity_bytes : 0);

// A bar is full at the largest value among the servers, or at `fullValue` if that is larger.
const MEASURES = {
  file_count: { getValue: (server) => server.file_count, formatValue: compactFormat.format, fullValue: 1 },
  data_bytes: { getValue: (server) => server.data_bytes, formatValue: formatBytes, fullValue: 1 },
  disk_use: { getValue: getDiskUse, formatValue: formatPercent, fullValue: 1 },
};

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

// Leaves unchanged content in the document, so that text stays selected while it is being copied.
function setChildren(id, children) {
  const element = getElement(id);
  const newText = children.map((child) => child.textContent).join("");
  if (element.textContent !== newText) element.replaceChildren(...children);
}

function renderFigures(id, figures) {
  const createFigure = ([name, value]) => createElement("div", createElement("dt", name), createElement("dd", value));
  setChildren(id, Object.entries(figures).map(createFigure));
}

function renderHealth(health, explanation) {
  getElement("health").className = health;
  getElement("health").textContent = `${health}: ${explanation}`;
  document.title = `hlfs: ${health}`;
}

function renderSummary({ healthy, serving, problems, servers }) {
  if (healthy) renderHealth("healthy", "every replica has caught up");
  else if (serving) renderHealth("degraded", "every shard serves");
  else renderHealth("unavailable", "some shards do not serve");
  const createProblem = ({ code, cause, remedy }) =>
    createElement("li", createElement("strong", code), cause, createElement("div", "Remedy: ", remedy));
  setChildren("problems", problems.map(createProblem));
  renderFigures("totals", {
    "Servers up": `${servers.filter((server) => server.state === "up").length} of ${servers.length}`,
    Files: formatCount(sumField(servers, "file_count")),
    Data: formatBytes(sumField(servers, "data_bytes")),
    "Disk free": formatBytes(sumField(servers, "available_bytes")),
    "Disk capacity": formatBytes(sumField(servers, "capacity_bytes")),
  });
}

function renderRebalance(rebalance) {
  const totalFileCount = rebalance.moved_file_count + rebalance.remaining_file_count;
  const isIdle = rebalance.state === "idle";
  getElement("rebalance-state").textContent = rebalance.state;
  Object.assign(getElement("rebalance-progress"), {
    hidden: isIdle,
    max: Math.max(totalFileCount, 1),
    value: rebalance.moved_file_count,
  });
  const figures = {
    "Files moved": `${formatCount(rebalance.moved_file_count)} of ${formatCount(totalFileCount)}`,
    "Data moved": formatBytes(rebalance.moved_bytes),
  };
  if (!isIdle) {
    figures.Rate = `${formatCount(rebalance.files_per_second)} files/s, ${formatBytes(rebalance.bytes_per_second)}/s`;
    figures.ETA = rebalance.eta_seconds === null ? "unknown" : formatDuration(rebalance.eta_seconds);
    figures["Unfinished shards"] = formatCount(rebalance.unfinished_shard_count);
  }
  if (rebalance.is_precopying) {
    figures["Data precopied"] = `${formatBytes(rebalance.precopied_bytes)} of ${formatBytes(rebalance.remaining_bytes)}`;
  }
  if (rebalance.moving_group_count) figures["Moving replica groups"] = formatCount(rebalance.moving_group_count);
  if (rebalance.limit_bytes_per_second) figures.Limit = `${formatBytes(rebalance.limit_bytes_per_second)}/s a server`;
  renderFigures("rebalance", figures);
  setChildren("blocked-reasons", rebalance.blocked_reasons.map((reason) => createElement("li", "Blocked: ", reason)));
}

function describeServer(server) {
  const domain = server.failure_domain ? ` in ${server.failure_domain}` : "";
  return `Server ${server.id} at ${server.address}${domain}: ${server.state}, weight ${server.weight}, ` +
    `${server.replica_count} replicas, ${formatCount(server.file_count)} files, ${formatBytes(server.data_bytes)}, ` +
    `${formatBytes(server.available_bytes)} free`;
}

// Reuses the buttons, which keeps the keyboard focus.
function renderServers() {
  const { getValue, formatValue, fullValue } = MEASURES[getElement("measure").value];
  const scale = Math.max(fullValue, ...latestServers.map(getValue));
  const grid = getElement("servers");
  while (grid.children.length > latestServers.length) grid.lastChild.remove();
  latestServers.forEach((server, index) => {
    const button = grid.children[index] ?? grid.appendChild(createElement("button"));
    const label = server.state === "up" ? formatValue(getValue(server)) : server.state;
    button.replaceChildren(createElement("strong", server.id), createElement("span", label));
    button.className = `server ${server.state}`;
    button.title = describeServer(server);
    button.style.setProperty("--fill", formatPercent(getValue(server) / scale));
    button.setAttribute("aria-pressed", server.id === selectedServerId);
    button.onclick = () => {
      selectedServerId = server.id;
      renderServers();
    };
    if (server.id === selectedServerId) getElement("server-details").textContent = button.title;
  });
}

async function refreshPage() {
  const main = document.querySelector("main");
  let errorText = "";
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const { status, rebalance } = await response.json();
    latestServers = status.servers;
    renderSummary(status);
    renderRebalance(rebalance);
    renderServers();
    getElement("update-time").textContent = `Updated at ${new Date().toLocaleTimeString()}`;
    main.hidden = false;
  } catch (error) {
    renderHealth("unknown", "the status is out of date");
    errorText = `Cannot read the status: ${error.message}`;
  }
  Object.assign(getElement("error"), { hidden: !errorText, textContent: errorText });
  main.classList.toggle("stale", Boolean(errorText));
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

getElement("measure").onchange = renderServers;
refreshPage();
