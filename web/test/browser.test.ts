// The pages in a real browser, on a real network. The parts share both, since each takes a while to start.

import { describe } from "node:test";
import { cities } from "./browser/cities.ts";
import { files } from "./browser/files.ts";
import { flows } from "./browser/flows.ts";
import { journeys } from "./browser/journeys.ts";
import { lies } from "./browser/lies.ts";
import { notes } from "./browser/notes.ts";
import { others } from "./browser/others.ts";
import { review } from "./browser/review.ts";
import { ownStage } from "./browser/stage.ts";

const stage = ownStage("--nodes 5 --committee 4 --min-drivers 3 --version-gap 0 --reviewers 0 --spare-cities 4");

describe("a driver", () => journeys(stage));
describe("a driver who reads English", () => flows(stage, "en-US", ["Seattle", "Atlanta"]));
describe("a driver who reads Spanish", () => flows(stage, "es-US", ["Phoenix", "Detroit"]));
describe("a driver with a table of their own", () => files(stage));
describe("a driver who keeps notes week by week", () => notes(stage));
describe("a gateway that lies", () => lies(stage));
describe("a city that is added", () => cities(stage));
describe("a reviewer", () => review(stage));
describe("everybody else", () => others(stage));
