TARGET := $(or $(CARGO_TARGET_DIR),target)
SEED ?= 1
export LOGS := $(abspath $(TARGET))/test-logs

SUITES := test-simulated test-network test-checks test-web test-python test-units test-doc
.PHONY: demo importer pages test $(SUITES) test-programs test-open-bugs setup-nextest setup-checks setup-web setup-browser \
	lint lint-rust lint-python lint-web package release check check-planted check-privacy check-slow check-prying check-cases check-web check-exports

demo:
	cargo build --release --locked -p ledgerline-cli
	@$(MAKE) --no-print-directory pages || echo "Going on without the web pages."
	$(TARGET)/release/ledgerline demo

importer:
	@.ci/stage importer web/build-importer

pages: setup-web importer
	@.ci/stage pages npm --prefix web run --silent build

# One build, and then the suites side by side, each with its share of the machine: see docs/contributing/testing.md. Each runs at least
# one test, so on a few cores they take turns, beside the simulated one.
test:
	@.ci/report $(MAKE) --jobs $$(($$(.ci/slots 100 2000) + 1)) --keep-going --no-print-directory $(SUITES) $(ALSO)

# All that any suite runs, the Python module too. No later call of cargo then replaces a program under a test.
test-programs:
	@.ci/stage build cargo build --workspace --locked --lib --bins --tests --examples

# Every Rust test is in just one of the next three suites. The simulated ones read no real clock, so they can take what
# time the others leave, most on one thread.
NEXTEST := cargo nextest run --workspace --locked
NETWORK := package(ledgerline-cli) & kind(test)
SIMULATED := package(ledgerline-lab) & kind(test) | package(/^ledgerline-(sharing|committee|query|ledger|engine|forecast)$$/)

test-network: test-programs setup-nextest
	@TMPDIR=$$(.ci/scratch) .ci/stage network $(NEXTEST) -j $$(.ci/slots 160 2000) -E '$(NETWORK)'

test-simulated: test-programs setup-nextest
	@LEDGERLINE_LAB_THREADS=1 .ci/stage simulated .ci/idle $(NEXTEST) -j $$(.ci/slots 100 2000) -E '$(SIMULATED)'

test-units: test-programs setup-nextest
	@.ci/stage units $(NEXTEST) -j $$(.ci/slots 1000 4000) -E 'not ($(NETWORK) | $(SIMULATED))'

test-doc: test-programs
	@.ci/stage doc cargo test --workspace --locked --doc

test-python: test-programs
	@TMPDIR=$$(.ci/scratch) .ci/stage python python/test --built

PYTEST := checks/python -m pytest --verbose --binary=$(TARGET)/debug/ledgerline

test-checks: test-programs setup-checks
	@.ci/stage checks $(PYTEST) -n $$(.ci/slots 800 8000) --durations=20 checks

test-web: test-programs pages setup-browser
	@LEDGERLINE=$(abspath $(TARGET))/debug/ledgerline FILES_AT_ONCE=$$(.ci/slots 640 8000) TMPDIR=$$(.ci/scratch) \
		.ci/stage web npm --prefix web test --silent

# The known issues alone, which the suites run too. Each test shows its bug by failing in just one way, and counts as
# failed if it does not.
test-open-bugs: test-programs setup-nextest setup-checks
	$(NEXTEST) open_bugs::
	$(PYTEST) checks/tests/open_bugs

setup-nextest:
	@cargo nextest show-config version >/dev/null 2>&1 || \
		.ci/stage setup-nextest env -u CARGO_TARGET_DIR cargo install --quiet --locked --debug cargo-nextest@0.9.143

setup-checks:
	@.ci/stage setup-checks checks/python --version

setup-web:
	@.ci/stage setup-web web/setup

setup-browser: setup-web
	@.ci/stage setup-browser web/setup --browser

lint: lint-rust lint-python lint-web

# Cargo locks its folder, so clippy has one of its own in which to work beside the build.
lint-rust:
	@.ci/stage rustfmt cargo fmt --all --check
	@.ci/stage circles python3 checks/circles.py
	@.ci/stage clippy nice -n 10 cargo clippy --quiet --workspace --all-targets --locked --target-dir $(TARGET)/clippy -- -D warnings

lint-python: setup-checks
	@.ci/stage lint-python checks/lint

lint-web: setup-web
	@.ci/stage lint-web npm --prefix web run --silent lint

# The stripped program, a Debian package and the Python wheel. It needs Debian's dpkg-dev.
package: pages
	cargo build --release --locked -p ledgerline-cli
	packaging/build $(TARGET)/release/ledgerline web/dist $(TARGET)/package
	python3 -m pip wheel --no-deps --wheel-dir $(TARGET)/package ./python

# The long form of checks/: see docs/contributing/checker.md. `make -j4 check` runs its parts side by side.
check:
	@$(MAKE) --keep-going --output-sync --no-print-directory $(addprefix check-,$(CHECKS) web privacy slow prying cases exports)

CHECKS := answers-4 answers-13 wide soak-4 soak-13 epochs-4 epochs-13 rot-council plug strand churn cities withdrawals editions history \
	new-disks old-disks liars-1 liars-2 liars-3 liars-epochs liars-crashes kings full-disks cuts-4 cuts-13 \
	soak-22 two-lies councils aimed-decrees clocks queue narrow memory large storm power power-epochs \
	failing-disks ordeal ordeal-decrees ordeal-disks ordeal-mixed ordeal-narrow answers-archive soak-archive ordeal-archive ordeal-archive-decrees
answers-4 := answers --questions 600
answers-13 := answers --questions 150 --committee 13
wide := answers --questions 120 --wide 1
soak-4 := soak --rounds 3
soak-13 := soak --rounds 1 --committee 13
epochs-4 := soak --rounds 2 --epoch 20s
epochs-13 := soak --rounds 1 --epoch 60s --committee 13
rot-council := soak --rounds 3 --faults rot-council
# In two halves, since a node is named only once and ten nodes would run out.
liars-1 := soak --rounds 1 --faults $(addprefix corrupt-,wrong-product wrong-transfer two-faced false-accuser \
	forgetful staller mute babbler grudging garbler stale-gateway)
liars-2 := soak --rounds 1 --faults $(addprefix corrupt-,wrong-proof wrong-opening bad-parcel \
	scribbler braggart dawdler tyrant loaded-dice withholder forger false-home twin)
liars-3 := soak --rounds 1 --nodes 14 --faults flood $(addprefix corrupt-,needle last-word colluder usurper shirker \
	equivocator censor bad-proposer idler stuffer sly-stuffer)
PROVABLE := wrong-product wrong-proof wrong-transfer wrong-opening bad-parcel two-faced false-accuser
liars-epochs := soak --rounds 1 --epoch 20s --nodes 16 --faults $(addprefix corrupt-,$(PROVABLE) staller braggart withholder)
liars-crashes := soak --rounds 1 --committee 7 --nodes 30 --epoch 30s \
	--faults $(addprefix crash-amid-,$(PROVABLE) braggart forger false-home)
# A slow crowd, so that its small jobs seldom catch a liar before a long vector does.
kings := soak --rounds 2 --epoch 20s --nodes 16 --pace 10 10 inf --faults bulk-amid-liars
new-disks := soak --rounds 3 --faults new-disk
old-disks := soak --rounds 3 --epoch 20s --faults old-disk new-disk
plug := soak --rounds 5 --faults pull-the-plug
strand := soak --rounds 2 --nodes 19 --faults strand
churn := soak --rounds 2 --epoch 20s --faults churn corrupt-wrong-opening
cities := soak --rounds 3 --epoch 20s --spare-cities 4 --faults add-city
withdrawals := soak --rounds 3 --epoch 20s --faults withdraw grow wipe
editions := soak --editions --rounds 2 --epoch 20s --faults withdraw-and-resend kill-t kill-all grow wipe corrupt-wrong-product
# Long enough that old questions are put away in volumes, which then have to outlive their keepers.
history := soak --minutes 10 --rounds 1 --epoch 20s --pace 2 0.05 inf --faults replace leave wipe rot kill-all corrupt-wrong-product
soak-22 := soak --rounds 1 --committee 22 --nodes 26 --pace 2 2 4
two-lies := soak --rounds 6 --committee 7 --nodes 24 --faults two-lies
councils := soak --rounds 2 --faults councils
# With a slow crowd, so that the uploads that are aimed at do not wait behind others.
aimed-decrees := soak --rounds 2 --pace 10 10 4 --faults decree-unseen old-council
queue := soak --rounds 1 --epoch 20s --faults queue
narrow := soak --rounds 1 --committee 7 --nodes 9 --mbit 20 --pace 10 10 4 --faults bulk kill-t wipe
memory := soak --rounds 1 --nodes 4 --pace 10 10 4 --faults wide-question
large := soak --rounds 1 --nodes 5 --pace 10 10 4 --faults full-size
storm := soak --rounds 1 --committee 7 --nodes 100 --council 13 --pace 3 10 4 --faults exodus
# This needs Debian's libfaketime.
clocks := soak --rounds 1 --epoch 20s --faults clocks
# These need root: to mount small disks and loop devices, and to cut links with `nft` (from the package nftables).
cuts-4 := soak --rounds 2 --faults cuts
cuts-13 := soak --rounds 1 --epoch 60s --committee 13 --faults cuts
full-disks := soak --rounds 2 --faults fill-t-disks fill-too-many-disks
power := soak --rounds 2 --faults power-cuts
power-epochs := soak --rounds 2 --epoch 20s --faults power-cuts
# This needs a C compiler.
failing-disks := soak --rounds 1 --faults failing-disks
# Overlapping faults under the default rules. They need root, iproute2, `nft` and libfaketime.
ordeal := ordeal
ordeal-decrees := ordeal --pace 0.6 --faults decree ruin kill pause cut
ordeal-disks := ordeal --pace 0.6 --faults fail kill wipe
ordeal-mixed := ordeal --committee 7 --pace 0.4 --drivers 80 --faults lies clock kill cut rollback
ordeal-narrow := ordeal --mbit 20 --epoch 2m --pace 0.4 --drivers 80
# With the archive on, and rows retired. Restoring makes each job slower, so there are fewer.
answers-archive := answers --questions 120 --wide 0.6 --nodes 5 --epoch 1m --indexed-rows 256
soak-archive := soak --rounds 1 --epoch 20s --indexed-rows 256 --spare-cities 1 --pace 4 30 2 \
	--faults withdraw add-city grow replace leave old-disk new-disk kill-all corrupt-wrong-product
archiving := --indexed-rows 1024 --nodes 8 --epoch 30s --pace 0.15 --asking 0.4 --analysts 2 --drivers 80 --minutes 10
ordeal-archive := ordeal $(archiving) --faults kill pause cut wipe rollback rot plug lie vanish leave grow power hollow
ordeal-archive-decrees := ordeal $(archiving) --faults decree ruin kill pause cut grow

# Not parts of `make check`: the first takes many cores, and the second over an hour.
narrow-storm := $(storm) --mbit 20
hour := soak --minutes 60 --rounds 1 --nodes 200 --committee 13 --council 31 --epoch 2m --pace 4 4 inf --faults crashes losses cuts churn \
	pull-the-plug $(addprefix corrupt-,wrong-product bad-parcel staller) $(addprefix crash-amid-,wrong-transfer two-faced)

# Six bugs, planted in real nodes, must each be caught under the right name. One needs root, to cut the power.
check-planted:
	checks/planted/build
	checks/planted/simulate $(TARGET)/planted
	checks/python -m checker planted $(TARGET)/planted

# The tests of privacy that take minutes each.
check-privacy:
	cargo test --workspace --locked --test privacy -- --ignored

# The other tests that are too slow for `make test`, and one that mounts file systems in a namespace of its own.
check-slow:
	cargo test --workspace --locked --no-fail-fast --test trials --test hostile --test history --test network --test world -- --ignored
	ulimit -n 8192; cargo test --workspace --locked --test council -- --ignored --test-threads 1 --nocapture
	unshare --map-root-user --mount cargo test --workspace --locked --lib -- --ignored storage::tests::

# The narrow orders of events that once broke a promise. They need what the ordeals do.
check-cases: release
	checks/python -m checker cases --binary $(TARGET)/release/ledgerline

# An analyst tries to read one trip: see docs/design/privacy.md.
check-prying: release
	checks/python -m prying --seed $(SEED) --binary $(TARGET)/release/ledgerline

check-web: release pages
	web/setup --browser
	cd web && LEDGERLINE=$(abspath $(TARGET))/release/ledgerline npm run --silent soak

# The main job on drivers' own files, amid faults, against DuckDB and statsmodels. It needs a C compiler.
check-exports: release pages setup-browser
	checks/python -m pip install --quiet --disable-pip-version-check --requirement checks/exports/requirements.txt
	checks/python -m exports --seed $(SEED) --binary $(TARGET)/release/ledgerline

check-%: release
	checks/python -m checker $($*) --seed $(SEED) --binary $(TARGET)/release/ledgerline

release:
	cargo build --release --locked -p ledgerline-cli -p ledgerline-lab
	checks/python --version
