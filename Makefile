TARGET := $(or $(CARGO_TARGET_DIR),target)
SEED ?= 1
PYTEST := checks/python -m pytest --quiet --binary=$(TARGET)/debug/ledgerline

.PHONY: demo pages test test-programs test-checks test-web test-open-bugs lint package release check check-planted check-privacy check-slow check-prying check-cases check-ordeal check-web

demo:
	cargo build --release --locked -p ledgerline-cli
	@$(MAKE) --no-print-directory pages || echo "Going on without the web pages."
	target/release/ledgerline demo

pages:
	web/setup
	cd web && npm run --silent build

test:
	cargo test --workspace --locked -- --skip open_bugs::
	python/test
	@$(MAKE) --jobs=2 --output-sync --no-print-directory test-checks test-web
	@$(MAKE) --no-print-directory test-open-bugs

# The next two run one network at a time each, so they go side by side, once nothing will replace the programs under them.
test-programs:
	cargo build --workspace --locked --bins --example import_exports

test-checks: test-programs
	$(PYTEST) checks --ignore=checks/tests/open_bugs

# The README's known issues. Each test shows its bug by failing in just one way, and counts as failed if it does not.
test-open-bugs:
	cargo test --workspace --locked --tests open_bugs::
	$(if $(wildcard checks/tests/open_bugs/test_*.py),$(PYTEST) checks/tests/open_bugs)
	$(if $(wildcard web/test/open-bugs.test.ts),web/setup && cd web && LEDGERLINE=$(abspath $(TARGET))/debug/ledgerline npm run --silent test-open-bugs)

test-web: pages test-programs
	web/setup --browser
	cd web && LEDGERLINE=$(abspath $(TARGET))/debug/ledgerline npm test --silent

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	web/setup
	cd web && npm run --silent lint

# The stripped program, a Debian package and the Python wheel. It needs Debian's dpkg-dev.
package: pages
	cargo build --release --locked -p ledgerline-cli
	packaging/build $(TARGET)/release/ledgerline web/dist $(TARGET)/package
	python3 -m pip wheel --no-deps --wheel-dir $(TARGET)/package ./python

# The long form of checks/: see docs/promises.md. `make -j4 check` runs its parts side by side.
check:
	@$(MAKE) --keep-going --output-sync --no-print-directory $(addprefix check-,$(CHECKS) web privacy slow prying cases $(ORDEALS))

CHECKS := answers-4 answers-13 wide soak-4 soak-13 epochs-4 epochs-13 rot-council plug strand churn cities withdrawals editions history \
	new-disks old-disks liars-1 liars-2 liars-3 liars-epochs liars-crashes kings full-disks cuts-4 cuts-13 \
	soak-22 two-lies councils aimed-decrees clocks queue narrow memory large storm power power-epochs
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

# The other tests that are too slow for `make test`.
check-slow:
	cargo test --workspace --locked --no-fail-fast --test trials --test hostile --test network -- --ignored

# Overlapping faults under the default rules, judged against docs/promise-list.md. They need root, iproute2, `nft` and libfaketime.
ORDEALS := ordeal ordeal-decrees ordeal-mixed ordeal-narrow
ordeal-decrees := --pace 0.6 --faults decree,ruin,kill,pause,cut
ordeal-mixed := --committee 7 --pace 0.4 --drivers 80 --faults lies,clock,kill,cut,rollback
ordeal-narrow := --mbit 20 --epoch 120 --pace 0.4 --drivers 80
$(addprefix check-,$(ORDEALS)): check-%: release
	LEDGERLINE=$(TARGET)/release/ledgerline checks/python -m ordeal $($*) --seed $(SEED)

# The narrow orders of events that once broke a promise. They need the same.
check-cases: release
	LEDGERLINE=$(TARGET)/release/ledgerline checks/python -m ordeal.cases

# An analyst tries to read one trip: see docs/privacy.md.
check-prying: release
	checks/python -m prying --seed $(SEED) --binary $(TARGET)/release/ledgerline

check-web: release pages
	web/setup --browser
	cd web && LEDGERLINE=$(abspath $(TARGET))/release/ledgerline npm run --silent soak

check-%: release
	checks/python -m checker $($*) --seed $(SEED) --binary $(TARGET)/release/ledgerline

release:
	cargo build --release --locked -p ledgerline-cli -p ledgerline-lab
	checks/python --version
