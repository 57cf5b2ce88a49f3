//! Selects the provisional changes that officers confirm or revoke.

use anyhow::ensure;
use slotledger_client::Client;
use slotledger_ledger::{Card, ChangeReference, ProvisionalView};

#[derive(Clone, clap::Args)]
#[group(required = true, multiple = false)]
pub struct ReviewArguments {
    /// The cards that persons were registered on, or moved to
    cards: Vec<Card>,
    /// Every provisional change that this depot has made
    #[arg(long)]
    depot: Option<String>,
    /// Every provisional change
    #[arg(long)]
    all: bool,
    /// The changes with these numbers in `export register --provisional`
    #[arg(long = "id", value_name = "ID", num_args = 1..)]
    ids: Vec<u64>,
}

impl ReviewArguments {
    /// Returns the changes that the arguments name.
    pub fn select_changes(&self, client: &Client) -> anyhow::Result<Vec<ChangeReference>> {
        let views = client.get_provisional_changes(self.depot.as_deref())?.content.changes;
        let has_card = |view: &ProvisionalView, card: &Card| [view.change.household, view.present_card].contains(card);
        for card in &self.cards {
            ensure!(views.iter().any(|view| has_card(view, card)), "card {card} has no provisional persons");
        }
        for id in &self.ids {
            ensure!(views.iter().any(|view| view.change.id == *id), "change {id} is not provisional");
        }
        ensure!(!views.is_empty(), "there is no provisional change");
        let is_selected = |view: &&ProvisionalView| {
            self.all
                || self.depot.is_some()
                || self.ids.contains(&view.change.id)
                || self.cards.iter().any(|card| has_card(view, card))
        };
        Ok(views.iter().filter(is_selected).map(|view| view.change).collect())
    }
}
