//! Rolls a loaded cluster from an earlier commit's program to this tree's, as the operator's guide says.
//!
//! The test suite has only one program, so it checks the formats' gate. This checks the encodings.
//! Encodings may change freely until the first release, so an earlier commit with other encodings fails here.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use xshell::{Shell, cmd};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

#[derive(clap::Args)]
pub(crate) struct Upgrade {
    /// A release (or a commit with the same encodings) to build, or the path of a `paddock` that is built already
    earlier: String,
    /// How long the load runs. It must outlast the upgrade
    #[arg(long, default_value = "90s", value_name = "TIME")]
    duration: String,
}

/// A cluster whose processes all run the file `paddock` in its folder, like hosts with a package.
struct Site<'a> {
    shell: &'a Shell,
    dir: PathBuf,
    paddock: PathBuf,
}

/// A checked load, which ends with its owner.
struct Load(Child);

impl Upgrade {
    pub(crate) fn run(&self, shell: &Shell) -> Outcome {
        let target =
            shell.current_dir().join(shell.var("CARGO_TARGET_DIR").unwrap_or_else(|_| "target".into()));
        let (old, new) = (self.build_earlier(shell, &target)?, target.join("debug/paddock"));
        cmd!(shell, "cargo build --locked --bin paddock").run()?;

        let scratch = shell.create_temp_dir()?;
        let site = Site { shell, dir: scratch.path().into(), paddock: scratch.path().join("paddock") };
        let _config = shell.push_env("PADDOCK_CONFIG", site.dir.join("cluster/admin.toml"));
        site.install(&old)?;
        site.dev("up --nodes 9 --gateways 2 --detach")?;
        let uris = site.make_disks()?;
        let mut verify = Command::new(&old);
        verify.args(["verify", "--yes", "--reconnect", "--rate", "2000", "--duration", &self.duration]);
        let mut load = Load(verify.args(uris).spawn()?);

        site.install(&new)?;
        site.roll()?;
        if load.0.try_wait()?.is_some() {
            return Err("the load ended before the upgrade did; give a longer --duration".into());
        }
        if !load.0.wait()?.success() {
            return Err("the load met an error or a wrong answer".into());
        }
        site.check_restart()?;
        eprintln!("upgraded from {} with no error", self.earlier);
        Ok(())
    }

    fn build_earlier(&self, shell: &Shell, target: &Path) -> Outcome<PathBuf> {
        let earlier = &self.earlier;
        if Path::new(earlier).is_file() {
            return Ok(Path::new(earlier).canonicalize()?);
        }
        let (source, build) = (shell.create_temp_dir()?, target.join("earlier"));
        let (source, archive) = (source.path(), cmd!(shell, "git archive {earlier}").output()?.stdout);
        cmd!(shell, "tar --extract --touch --directory {source}").stdin(archive).run()?;
        let _inside = shell.push_dir(source);
        cmd!(shell, "cargo build --locked --bin paddock --target-dir {build}").run()?;
        Ok(build.join("debug/paddock"))
    }
}

impl Site<'_> {
    /// Running processes keep the file that they started from.
    fn install(&self, program: &Path) -> xshell::Result<()> {
        self.shell.remove_path(&self.paddock)?;
        self.shell.copy_file(program, &self.paddock)
    }

    /// A plain disk on one gateway, and on the other a clone of a snapshot that has data.
    fn make_disks(&self) -> Outcome<[String; 2]> {
        let dir = self.dir.display();
        self.shell.write_file(self.dir.join("image"), "a snapshot's line\n".repeat(1 << 20))?;
        self.run(&format!("disk import {dir}/image base"))?;
        for line in ["disk snapshot base clean", "disk clone base@clean clone", "disk create plain 256M"] {
            self.run(line)?;
        }
        let uri = |disk, gateway| format!("nbd+unix:///{disk}?socket={dir}/cluster/{gateway}/nbd.sock");
        Ok([uri("plain", "g1"), uri("clone", "g2")])
    }

    /// One gateway goes before the nodes and one after, so each program meets the other on both sides.
    fn roll(&self) -> Outcome {
        let (paddock, dir) = (&self.paddock, self.dir.join("cluster"));
        let dev = |verb| format!("{} dev {verb} --dir {} {{}}", paddock.display(), dir.display());
        let restart = format!("{} && {}", dev("stop"), dev("start"));
        self.dev("stop g1").and_then(|()| self.dev("start g1"))?;
        cmd!(self.shell, "{paddock} maintenance roll --exec {restart}").run()?;
        self.run("status")?;
        self.dev("stop g2").and_then(|()| self.dev("start g2"))?;
        Ok(self.run("wait")?)
    }

    /// What both programs wrote must be readable from cold, and the format must have risen.
    fn check_restart(&self) -> Outcome {
        self.dev("down").and_then(|()| self.dev("up --detach"))?;
        self.run(&format!("disk export base@clean {}/copy", self.dir.display()))?;
        let (paddock, dir) = (&self.paddock, &self.dir);
        cmd!(self.shell, "cmp {dir}/image {dir}/copy").run()?;
        self.run("wait")?;
        let status = cmd!(self.shell, "{paddock} status").read()?;
        if status.contains("UPGRADING") { Err(status.into()) } else { Ok(()) }
    }

    fn dev(&self, line: &str) -> xshell::Result<()> {
        self.run(&format!("dev {line} --dir {}/cluster", self.dir.display()))
    }

    fn run(&self, line: &str) -> xshell::Result<()> {
        let (paddock, words) = (&self.paddock, line.split_whitespace());
        cmd!(self.shell, "{paddock} {words...}").run()
    }
}

impl Drop for Site<'_> {
    fn drop(&mut self) {
        _ = self.dev("down");
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
